import type { Cluster } from "./cluster.js";
import { Entry, parseEntries, Snapshot } from "./entry.js";
import { OutcomeUnknownError } from "./errors.js";
import { type Answer, getAnswerVersions, type NodeRequest, sleep } from "./executor.js";
import { formatKeyParameters, normalizeKey, RESERVED_PREFIX } from "./keys.js";
import { mergeVersions, parseVersion, WHOLE_TICK_INDEX } from "./versions.js";
import { VersionFloors } from "./version-floors.js";
import { Watch, type WatchListener } from "./watch.js";
import { WriteAttempts } from "./write-attempts.js";

/** Text is written as UTF-8. */
export type Body = string | Uint8Array;

export interface WriteOptions {
  /** The default is `text/plain; charset=utf-8` for text, and none for bytes. */
  readonly contentType?: string;
  /** Writes only if the key is present at this version. */
  readonly ifMatch?: string;
  /** Writes only if the key is absent. */
  readonly ifAbsent?: boolean;
}

/**
 * A causal session. Each read sees everything that the session has read or written, on any edge,
 * and each write depends on all of it. Concurrent calls are not ordered.
 */
export class Session {
  readonly #cluster: Cluster;
  readonly #watchFloors = new Set<VersionFloors>();
  #seenVersions: string;

  /** The last tick at which a write of unknown outcome can have taken effect, or 0. */
  #fenceTick = 0;

  constructor(cluster: Cluster, versions: string) {
    this.#cluster = cluster;
    this.#seenVersions = mergeVersions(versions);
  }

  /** Returns what the session has seen or may have written, to continue it elsewhere. */
  getVersions(): string {
    // Only the origins know a key's shard, so the fence has a version of every shard.
    const fence = Array.from(
      { length: this.#fenceTick === 0 ? 0 : this.#cluster.executor.shardCount },
      (_, shard) => `${shard}:${this.#fenceTick}:${WHOLE_TICK_INDEX}`,
    );
    return mergeVersions(this.#seenVersions, ...fence);
  }

  /** Orders later calls after versions that were learned outside this session. */
  addVersions(versions: string): void {
    this.#seenVersions = mergeVersions(this.#seenVersions, versions);
  }

  /** Reads a key at an edge. An absent key is an entry without a body. */
  async get(key: string): Promise<Entry> {
    const normalized = normalizeKey(key);
    const answer = await this.#sendRead(normalized);
    const version = getAnswerVersions(answer);
    const entry =
      answer.status === 404
        ? new Entry(normalized, version, null)
        : new Entry(normalized, version, answer.body, answer.headers.get("Content-Type") ?? "");
    this.#recordReads([entry]);
    return entry;
  }

  /** Reads up to 256 keys so that no entry is older than the past of another. */
  async getSnapshot(keys: readonly string[]): Promise<Snapshot> {
    if (keys.length === 0) {
      return new Snapshot([]);
    }
    const answer = await this.#sendRead(`${RESERVED_PREFIX}snapshot?${formatKeyParameters(keys)}`);
    const entries = parseEntries(new TextDecoder().decode(answer.body));
    this.#recordReads(entries);
    return new Snapshot(entries, answer.headers.get("Candor-Inputs") ?? "");
  }

  /**
   * Follows 1 to 4,096 keys until the watch or the client is closed. No snapshot has a key below a
   * version of it that the session has read or written.
   */
  watchKeys(keys: readonly string[], listener: WatchListener): Watch {
    const floors = new VersionFloors(keys.map(normalizeKey));
    const watch = new Watch(this.#cluster, keys, listener, {
      getVersions: () => this.#seenVersions,
      isSkipped: (entries) => floors.isBelowFloor(entries),
      addEntries: (entries) => {
        this.addVersions(entries.map((entry) => entry.version).join());
        this.#recordReads(entries);
      },
      onClose: () => this.#watchFloors.delete(floors),
    });
    this.#watchFloors.add(floors);
    return watch;
  }

  /** Writes a key, and returns its version once it is durable. */
  async put(key: string, body: Body, options: WriteOptions = {}): Promise<string> {
    const contentType =
      options.contentType ?? (typeof body === "string" ? "text/plain; charset=utf-8" : "");
    const headers = { ...formatCondition(options), "Content-Type": contentType };
    return this.#writeKeys({
      method: "PUT",
      target: normalizeKey(key),
      headers,
      body: encodeBody(key, body),
    });
  }

  /** Deletes a key, and returns the version of the delete once it is durable. */
  async delete(key: string, options: Pick<WriteOptions, "ifMatch"> = {}): Promise<string> {
    return this.#writeKeys({
      method: "DELETE",
      target: normalizeKey(key),
      headers: formatCondition(options),
    });
  }

  /** Writes many keys, atomically within each shard. A null body deletes its key. */
  async writeBatch(bodiesByKey: Iterable<readonly [string, Body | null]>): Promise<string> {
    const lines = Array.from(bodiesByKey, ([key, body]) => ({
      key: normalizeKey(key),
      ...formatBatchValue(key, body),
    }));
    if (lines[0] === undefined) {
      return "";
    }
    const request = {
      method: "POST",
      target: `${RESERVED_PREFIX}batch`,
      headers: { "Content-Type": "application/jsonl" },
      body: new TextEncoder().encode(lines.map((line) => JSON.stringify(line)).join("\n")),
    };
    return this.#writeKeys(
      request,
      lines.map((line) => line.key),
    );
  }

  /** Invalidates every page that carries one of `tags`. */
  async purgeTags(tags: readonly string[]): Promise<string> {
    const invalidTag = tags.find((tag) => !/^[!-~]+$/.test(tag));
    if (invalidTag !== undefined) {
      throw new TypeError(
        `tag ${JSON.stringify(invalidTag)} is not printable ASCII without spaces`,
      );
    }
    const headers = { "Surrogate-Key": tags.join(" ") };
    return tags.length === 0
      ? ""
      : this.#sendWrite({ method: "POST", target: `${RESERVED_PREFIX}purge`, headers });
  }

  /** Invalidates every variant of the page at `path`. */
  async purgePath(path: string): Promise<string> {
    return this.#sendWrite({ method: "PURGE", target: normalizeKey(path), headers: {} });
  }

  /** Invalidates the pages at each of `paths` and below it. This needs every shard. */
  async purgePrefixes(paths: readonly string[]): Promise<string> {
    const query = paths.map((path) => `prefix=${encodeURIComponent(normalizeKey(path))}`).join("&");
    const target = `${RESERVED_PREFIX}purge`;
    return paths.length === 0
      ? ""
      : this.#sendWrite({ method: "POST", target: `${target}?${query}`, headers: {} }, target);
  }

  #recordReads(entries: readonly Entry[]): void {
    for (const floors of this.#watchFloors) {
      floors.recordReads(entries);
    }
  }

  async #writeKeys(request: NodeRequest, keys = [request.target]): Promise<string> {
    const versions = await this.#sendWrite(request, keys[0]);
    for (const floors of this.#watchFloors) {
      floors.recordWrite(keys, versions);
    }
    return versions;
  }

  async #sendRead(target: string): Promise<Answer> {
    const request = { method: "GET", target, headers: { "Candor-After": this.#seenVersions } };
    const answer = await this.#cluster.executor.execute(request, this.#cluster.getEdges());
    this.addVersions(getAnswerVersions(answer));
    return answer;
  }

  async #sendWrite(request: NodeRequest, routingKey = request.target): Promise<string> {
    const { executor } = this.#cluster;
    const selector = this.#cluster.getOrigins(routingKey);
    const declaredFenceTick = this.#fenceTick;
    const attempts = new WriteAttempts(declaredFenceTick + 1);
    const ordered = {
      ...request,
      headers: { ...request.headers, "Candor-After": this.getVersions() },
    };
    try {
      const versions = getAnswerVersions(await executor.executeWrite(ordered, selector, attempts));
      this.addVersions(versions);
      if (this.#fenceTick === declaredFenceTick) {
        this.#fenceTick = 0;
      }
      return versions;
    } catch (error) {
      if (error instanceof OutcomeUnknownError) {
        // A dependency on a future tick is invalid.
        const remainingTicks =
          attempts.lastPossibleTick - selector.tickEstimate.getTick(performance.now());
        await sleep(Math.max(0, Math.min(remainingTicks, executor.settings.timeoutMs)));
        this.#fenceTick = Math.max(this.#fenceTick, attempts.lastPossibleTick);
      }
      throw error;
    }
  }
}

function formatCondition({ ifMatch, ifAbsent }: WriteOptions): Record<string, string> {
  if (ifMatch !== undefined) {
    parseVersion(ifMatch);
  }
  return {
    "If-Match": ifMatch === undefined ? "" : `"${ifMatch}"`,
    "If-None-Match": ifAbsent ? "*" : "",
  };
}

/** Copies bytes, so that every attempt sends the same ones. */
function encodeBody(key: string, body: Body): Uint8Array<ArrayBuffer> {
  if (typeof body === "string") {
    return new TextEncoder().encode(checkText(key, body));
  }
  // Any other object would become an empty array, and a number one of zeros.
  if (!((body as unknown) instanceof Uint8Array)) {
    throw new TypeError(`the body for key ${key} is neither a string nor a Uint8Array`);
  }
  return new Uint8Array(body);
}

function checkText(key: string, text: string): string {
  if (!text.isWellFormed()) {
    throw new TypeError(
      `the text for key ${key} has an unpaired surrogate, which UTF-8 cannot hold`,
    );
  }
  return text;
}

function formatBatchValue(key: string, body: Body | null): object {
  if (body === null) {
    return { delete: true };
  }
  return typeof body === "string"
    ? { value: checkText(key, body), content_type: "text/plain; charset=utf-8" }
    : {
        value_base64: btoa(
          Array.from(encodeBody(key, body), (octet) => String.fromCharCode(octet)).join(""),
        ),
      };
}
