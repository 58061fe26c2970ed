import { InvalidKeyError } from "./errors.js";

export const RESERVED_PREFIX = "/_candor/";

const MAX_KEY_LENGTH = 1024;

/** Normalizes a URL path as the nodes do (RFC 3986, 6.2.2). */
export function normalizeKey(key: string): string {
  if (!key.startsWith("/")) {
    throw new InvalidKeyError(key, "does not start with /");
  }
  const invalidIndex = key.search(/[ ?#\p{Cc}\p{Cs}]|%(?![\da-f]{2})/iu);
  if (invalidIndex >= 0) {
    throw new InvalidKeyError(key, `has a character that must be escaped at index ${invalidIndex}`);
  }
  const escaped = key.replace(/%..|[^\w.~!$&'()*+,;=:@/-]/gu, (match) => {
    if (!match.startsWith("%")) {
      return encodeURIComponent(match);
    }
    const character = String.fromCharCode(parseInt(match.slice(1), 16));
    return /[\w.~-]/.test(character) ? character : match.toUpperCase();
  });
  // The URL parser removes dot segments, and keeps empty ones.
  const normalized = new URL(`http://node${escaped}`).pathname;
  if (normalized.length > MAX_KEY_LENGTH) {
    throw new InvalidKeyError(
      key,
      `has ${normalized.length} bytes; the limit is ${MAX_KEY_LENGTH}`,
    );
  }
  if (normalized.startsWith(RESERVED_PREFIX)) {
    throw new InvalidKeyError(key, `is under the reserved prefix ${RESERVED_PREFIX}`);
  }
  return normalized;
}

/** Escapes arbitrary text as one normalized segment of a key. */
export function encodeSegment(text: string): string {
  if (text === "." || text === "..") {
    throw new InvalidKeyError(text, "is a dot segment");
  }
  if (!text.isWellFormed()) {
    throw new InvalidKeyError(text, "has an unpaired surrogate");
  }
  return text.replace(/[^\w.~!$&'()*+,;=:@-]/gu, (character) => encodeURIComponent(character));
}

/** Returns the shard of a normalized key under the default placement: CRC-32 modulo the count. */
export function getShard(key: string, shardCount: number): number {
  let checksum = ~0;
  for (let index = 0; index < key.length; index++) {
    checksum ^= key.charCodeAt(index);
    for (let bit = 0; bit < 8; bit++) {
      checksum = (checksum >>> 1) ^ (0xedb88320 & -(checksum & 1));
    }
  }
  return (~checksum >>> 0) % shardCount;
}

export function formatKeyParameters(keys: readonly string[]): string {
  return new URLSearchParams(keys.map((key) => ["key", normalizeKey(key)])).toString();
}
