/** The index that stands for a whole tick, which need not have a write. */
export const WHOLE_TICK_INDEX = 999_999_999_999_999_999n;

interface Version {
  readonly shard: number;
  readonly tick: bigint;
  readonly index: bigint;
}

export function parseVersion(text: string): Version {
  const [, shard, tick, index] = /^(\d{1,9}):(\d{1,18}):(\d{1,18})$/.exec(text) ?? [];
  if (shard === undefined || tick === undefined || index === undefined) {
    throw new TypeError(`version ${JSON.stringify(text)} is not SHARD:TICK:INDEX in decimal`);
  }
  return { shard: Number(shard), tick: BigInt(tick), index: BigInt(index) };
}

/** Orders versions by shard, tick and index. Only the order within a shard is causal. */
export function compareVersions(left: Version, right: Version): number {
  return (
    left.shard - right.shard || Number(left.tick - right.tick) || Number(left.index - right.index)
  );
}

/** Parses the value of `Candor-After` or `Candor-Version`. */
export function parseVersions(list: string): Version[] {
  return list
    .split(",")
    .map((element) => element.trim())
    .filter((element) => element !== "")
    .map(parseVersion);
}

/**
 * Returns the highest version of each shard in `lists`. A write that only a whole tick covers stays
 * too, because only its own version can show that it was lost.
 */
export function mergeVersions(...lists: readonly string[]): string {
  const kept: Version[] = [];
  for (const version of lists.flatMap(parseVersions).sort(compareVersions).reverse()) {
    const higher = kept.at(-1);
    if (
      higher?.shard !== version.shard ||
      (higher.index === WHOLE_TICK_INDEX && version.index !== WHOLE_TICK_INDEX)
    ) {
      kept.push(version);
    }
  }
  return kept
    .reverse()
    .map(({ shard, tick, index }) => `${shard}:${tick}:${index}`)
    .join(", ");
}
