import { Entry, indexEntries, parseEntries } from "./entry.js";

interface CollectionJson {
  key: string;
  version: string;
  splices: { index: number; remove: number; insert: string[] }[];
}

/** Returns `base` after the data of a watch's `changes` event. */
export function mergeChanges(base: readonly Entry[], data: string): Entry[] {
  const changesByKey = indexEntries(parseEntries(data));
  const { collections = [] } = JSON.parse(data) as { collections?: CollectionJson[] };
  const collectionsByKey = new Map(collections.map((collection) => [collection.key, collection]));
  return base.map((entry) => {
    const collection = collectionsByKey.get(entry.key);
    return collection ? applySplices(entry, collection) : (changesByKey.get(entry.key) ?? entry);
  });
}

function applySplices(entry: Entry, { version, splices }: CollectionJson): Entry {
  const previous = splitArray(entry.getText());
  const runs: string[][] = [];
  let [previousIndex, length] = [0, 0];
  for (const { index, remove, insert } of splices) {
    const keptEnd = previousIndex + index - length;
    runs.push(previous.slice(previousIndex, keptEnd), insert);
    [previousIndex, length] = [keptEnd + remove, index + insert.length];
  }
  runs.push(previous.slice(previousIndex));
  return new Entry(entry.key, version, `[${runs.flat().join()}]`, entry.contentType);
}

/** Keeps each element's text, which JSON.parse would not: it rounds large numbers. */
function splitArray(array: string): string[] {
  const elements: string[] = [];
  let [start, depth, isInString] = [1, 0, false];
  for (let offset = 1; offset < array.length; offset++) {
    const character = array.charAt(offset);
    if (character === '"') {
      isInString = !isInString;
    } else if (isInString) {
      offset += character === "\\" ? 1 : 0;
    } else {
      depth += Number("[{".includes(character)) - Number("]}".includes(character));
      if ((depth < 0 && offset > 1) || (depth === 0 && character === ",")) {
        elements.push(array.slice(start, offset));
        start = offset + 1;
      }
    }
  }
  return elements;
}
