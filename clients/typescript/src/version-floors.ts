import type { Entry } from "./entry.js";
import { compareVersions, mergeVersions, parseVersion, parseVersions } from "./versions.js";

const COLLECTION_TYPE = "application/json; candor=collection";
/**
 * A fresh snapshot has every write from before this age, although its version can stay lower: that
 * of an absent key differs between edges, and a collection keeps its own if its members are
 * unchanged.
 */
const MAX_FLOOR_AGE_MS = 1000;
/** A member's value is a JSON string, in which each quote is escaped. */
const MEMBER_KEY = /\{"key":"([^"]*)"/g;

interface Floor {
  readonly versions: string;
  readonly recordedMs: number;
}

/**
 * The versions of a watch's keys that its session has just read or written. An open stream knows
 * nothing of those, so the watch skips the snapshots below them.
 */
export class VersionFloors {
  readonly #watchedKeys: ReadonlySet<string>;
  readonly #floorsByKey = new Map<string, Floor>();
  /** Those of the keys one segment below, which apply if the watched key is a collection. */
  readonly #floorsByParent = new Map<string, Floor>();
  /** Those of the present keys that were read one segment below, which may also be rows. */
  readonly #readFloorsByParent = new Map<string, Floor>();
  /** Those of the absent keys that were read one segment below a watched key, the oldest first. */
  readonly #floorsByAbsentKey = new Map<string, Floor>();

  constructor(normalizedKeys: readonly string[]) {
    this.#watchedKeys = new Set(normalizedKeys);
  }

  recordReads(entries: readonly Entry[]): void {
    for (const { key, version, isPresent } of entries) {
      this.#raiseFloor(this.#floorsByKey, key, version);
      if (!this.#watchedKeys.has(getParent(key))) {
        continue;
      }
      if (isPresent) {
        this.#raiseFloor(this.#readFloorsByParent, getParent(key), clearIndexes(version));
      } else {
        this.#removeExpiredAbsences();
        mergeFloor(this.#floorsByAbsentKey, key, clearIndexes(version));
      }
    }
  }

  /** Takes the versions of a write, or of a batch, whose lines share only their shard's tick. */
  recordWrite(keys: readonly string[], versions: string): void {
    const ticks = clearIndexes(versions);
    for (const key of keys) {
      this.#raiseFloor(this.#floorsByKey, key, ticks);
      this.#raiseFloor(this.#floorsByParent, getParent(key), ticks);
    }
  }

  isBelowFloor(entries: readonly Entry[]): boolean {
    const nowMs = performance.now();
    return entries.some(
      (entry) =>
        isBelow(entry, this.#floorsByKey.get(entry.key), nowMs) ||
        (entry.contentType === COLLECTION_TYPE && this.#isBelowMember(entry, nowMs)),
    );
  }

  #isBelowMember(collection: Entry, nowMs: number): boolean {
    return (
      isBelow(collection, this.#floorsByParent.get(collection.key), nowMs) ||
      (isBelow(collection, this.#readFloorsByParent.get(collection.key), nowMs) &&
        mayListStoredKeys(collection)) ||
      this.#listsAbsentKey(collection, nowMs)
    );
  }

  /** An unchanged collection stays below the version of an absent key, so only its body can tell. */
  #listsAbsentKey(collection: Entry, nowMs: number): boolean {
    return (
      [...this.#floorsByAbsentKey.values()].some((floor) => isBelow(collection, floor, nowMs)) &&
      mayListStoredKeys(collection) &&
      [...collection.getText().matchAll(MEMBER_KEY)].some(([, key = ""]) =>
        isBelow(collection, this.#floorsByAbsentKey.get(key), nowMs),
      )
    );
  }

  #removeExpiredAbsences(): void {
    const nowMs = performance.now();
    for (const [key, floor] of this.#floorsByAbsentKey) {
      if (nowMs - floor.recordedMs < MAX_FLOOR_AGE_MS) {
        return;
      }
      this.#floorsByAbsentKey.delete(key);
    }
  }

  #raiseFloor(floors: Map<string, Floor>, key: string, added: string): void {
    if (this.#watchedKeys.has(key)) {
      mergeFloor(floors, key, added);
    }
  }
}

/** A raised floor moves to the end of `floors`. */
function mergeFloor(floors: Map<string, Floor>, key: string, added: string): void {
  const known = floors.get(key)?.versions ?? "";
  const versions = mergeVersions(known, added);
  if (versions !== known) {
    floors.delete(key);
    floors.set(key, { versions, recordedMs: performance.now() });
  }
}

/** A collection of rows can stay below a row, because of its `limit` or `columns`. */
function mayListStoredKeys(collection: Entry): boolean {
  const text = collection.getText();
  return text === "[]" || text.startsWith(`[{"key":"${collection.key}/`);
}

function getParent(key: string): string {
  return key.slice(0, key.lastIndexOf("/"));
}

function clearIndexes(versions: string): string {
  return parseVersions(versions)
    .map(({ shard, tick }) => `${shard}:${tick}:0`)
    .join();
}

function isBelow(entry: Entry, floor: Floor | undefined, nowMs: number): boolean {
  if (floor === undefined || nowMs - floor.recordedMs >= MAX_FLOOR_AGE_MS) {
    return false;
  }
  const version = parseVersion(entry.version);
  return parseVersions(floor.versions).some(
    (minVersion) => minVersion.shard === version.shard && compareVersions(version, minVersion) < 0,
  );
}
