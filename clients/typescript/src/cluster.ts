import type { Executor } from "./executor.js";
import { getShard } from "./keys.js";
import { NodeSelector } from "./node-selector.js";
import type { Watch } from "./watch.js";

/** What the sessions of one client share. */
export class Cluster {
  readonly watches = new Set<Watch>();
  readonly #edges: NodeSelector | undefined;
  readonly #originUrls: readonly string[];
  readonly #originsByShard = new Map<number, NodeSelector>();

  constructor(
    readonly executor: Executor,
    edgeUrls: readonly string[],
    originUrls: readonly string[],
  ) {
    this.#edges = createSelector(edgeUrls);
    this.#originUrls = originUrls;
  }

  getEdges(): NodeSelector {
    if (this.#edges === undefined) {
      throw new TypeError("a read needs at least one URL in edges; none is configured");
    }
    return this.#edges;
  }

  /** Returns the selector of the key's probable shard. A wrong guess only costs a redirect. */
  getOrigins(key: string): NodeSelector {
    const shard = getShard(key, this.executor.shardCount);
    const selector = this.#originsByShard.get(shard) ?? createSelector(this.#originUrls);
    if (selector === undefined) {
      throw new TypeError("a write needs at least one URL in origins; none is configured");
    }
    this.#originsByShard.set(shard, selector);
    return selector;
  }
}

function createSelector([first, ...others]: readonly string[]): NodeSelector | undefined {
  return first === undefined ? undefined : new NodeSelector([first, ...others]);
}
