import assert from "node:assert/strict";
import { test } from "node:test";
import { WatchState } from "../src/watch-state.js";
import { formatEntries, formatEvent, formatHeartbeat } from "./mock-node.js";

function getValues(state: WatchState): string | undefined {
  return state.freshEntries?.map((entry) => entry.getText()).join();
}

test("time in a buffer counts as age, and changes accumulate meanwhile", () => {
  const state = new WatchState("watch", 100);
  state.addText(formatEntries("snapshot", { "/a": 1, "/b": 1 }) + formatHeartbeat(0), 900);
  state.addText(formatEntries("changes", { "/a": 2 }) + formatHeartbeat(10), 1200);
  assert.deepEqual([getValues(state), state.getDeadlineMs()], ["1,1", 990]);
  state.addText(formatEntries("changes", { "/b": 3 }) + formatHeartbeat(1000), 1300);
  assert.deepEqual([getValues(state), state.getDeadlineMs()], ["2,3", 1989]);
});

test("a fast clock of the edge does not hide the age of its lease", () => {
  const state = new WatchState("watch", 100);
  state.addText(formatEntries("snapshot", { "/a": 1 }) + formatHeartbeat(300, 1000), 400);
  assert.equal(state.getDeadlineMs(), 689);
});

test("events may be split anywhere, and unknown ones are ignored", () => {
  const state = new WatchState("watch", 0);
  for (const character of `:\n\n${formatEvent("new", 1)}${formatEntries("snapshot", { "/a": 1 })}${formatHeartbeat(0)}`) {
    state.addText(character, 10);
  }
  assert.equal(getValues(state), "1");
});

test("a stale event discards the base of changes", () => {
  const state = new WatchState("watch", 0);
  state.addText(
    formatEntries("snapshot", { "/a": 1 }) +
      formatHeartbeat(0) +
      formatEvent("stale", { status: 503 }),
    10,
  );
  state.addText(formatHeartbeat(10), 20);
  assert.equal(getValues(state), undefined);
  assert.throws(() => {
    state.addText(formatEntries("changes", { "/a": 2 }), 20);
  }, /follows no snapshot/);
});

test("splices keep the text of the other members", () => {
  const state = new WatchState("watch", 0);
  const value = String.raw`[{"a":"],\""},{"id":9007199254740993},{"b":[1, 2]},{"c":0}]`;
  const splices = [
    { index: 0, remove: 0, insert: ["1", "2"] },
    { index: 4, remove: 1, insert: [] },
    { index: 5, remove: 0, insert: ["3"] },
  ];
  const entries = [
    { key: "/a", version: "0:1:0", value },
    { key: "/b", version: "0:1:0", value: "[]" },
  ];
  const collections = [
    { key: "/a", version: "0:2:0", splices },
    { key: "/b", version: "0:2:0", splices: splices.slice(0, 1) },
  ];
  state.addText(formatEvent("snapshot", { entries }), 0);
  state.addText(formatEvent("changes", { entries: [], collections }) + formatHeartbeat(0), 0);
  assert.equal(
    getValues(state),
    String.raw`[1,2,{"a":"],\""},{"id":9007199254740993},{"c":0},3],[1,2]`,
  );
});
