import { TickEstimate } from "./write-attempts.js";

/** New calls avoid a node that has not responded for this long, such as a paused leader. */
const SILENCE_TIMEOUT_MS = 500;

/** Chooses among equivalent nodes: the last one that answered, then the others in turn. */
export class NodeSelector {
  readonly tickEstimate = new TickEstimate();
  #preferredNode: string;
  #awaitingSinceMs: number | undefined;

  constructor(readonly nodes: readonly [string, ...string[]]) {
    this.#preferredNode = nodes[0];
  }

  get preferredNode(): string {
    return this.#preferredNode;
  }

  /** Returns the first node of a call that will report its answer. */
  selectNode(): string {
    const nowMs = performance.now();
    if (this.#awaitingSinceMs !== undefined && nowMs - this.#awaitingSinceMs > SILENCE_TIMEOUT_MS) {
      this.#preferredNode = this.getNextNode(this.#preferredNode);
      this.#awaitingSinceMs = nowMs;
    }
    this.#awaitingSinceMs ??= nowMs;
    return this.#preferredNode;
  }

  getNextNode(node: string): string {
    return this.nodes[this.nodes.indexOf(node) + 1] ?? this.nodes[0];
  }

  recordAnswer(node: string): void {
    this.#preferredNode = node;
    this.#awaitingSinceMs = undefined;
  }
}
