import { normalizeKey } from "./keys.js";

const DECODER = new TextDecoder("utf-8", { ignoreBOM: true });

/** One version of a key. An absent key has a version and no body. */
export class Entry {
  readonly #body: string | Uint8Array | null;

  /** @param contentType "" if the answer names none, as a snapshot does not */
  constructor(
    readonly key: string,
    readonly version: string,
    body: string | Uint8Array | null,
    readonly contentType = "",
  ) {
    this.#body = body;
  }

  get isPresent(): boolean {
    return this.#body !== null;
  }

  /** Returns the body decoded as UTF-8, and throws if the key is absent. */
  getText(): string {
    const body = this.#requireBody();
    return typeof body === "string" ? body : DECODER.decode(body);
  }

  getBytes(): Uint8Array {
    const body = this.#requireBody();
    return typeof body === "string" ? new TextEncoder().encode(body) : body;
  }

  getJson(): unknown {
    return JSON.parse(this.getText());
  }

  #requireBody(): string | Uint8Array {
    if (this.#body === null) {
      throw new RangeError(`key ${this.key} is absent at version ${this.version}`);
    }
    return this.#body;
  }
}

/** Several keys read at one causally closed point. */
export class Snapshot {
  #entriesByKey: Map<string, Entry> | undefined;

  /**
   * @param entries in request order
   * @param inputs the `Candor-Inputs` to return with a page rendered from the entries
   */
  constructor(
    readonly entries: readonly Entry[],
    readonly inputs = "",
  ) {}

  /** Returns the entry of `key`, and throws if that was not requested. */
  getEntry(key: string): Entry {
    this.#entriesByKey ??= indexEntries(this.entries);
    const entry = this.#entriesByKey.get(normalizeKey(key));
    if (entry === undefined) {
      throw new RangeError(`key ${key} is not in the snapshot`);
    }
    return entry;
  }
}

interface EntryJson {
  key: string;
  version: string;
  content_type?: string;
  value?: string | null;
  value_base64?: string;
}

/** Parses the body of a snapshot, or the data of a watch's event. */
export function parseEntries(json: string): Entry[] {
  return (JSON.parse(json) as { entries: EntryJson[] }).entries.map(
    ({ key, version, content_type: contentType, value = null, value_base64: base64 }) =>
      new Entry(
        key,
        version,
        base64 === undefined
          ? value
          : Uint8Array.from(atob(base64), (octet) => octet.charCodeAt(0)),
        contentType,
      ),
  );
}

export function indexEntries(entries: readonly Entry[]): Map<string, Entry> {
  return new Map(entries.map((entry) => [entry.key, entry]));
}
