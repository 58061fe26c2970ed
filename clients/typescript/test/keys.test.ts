import assert from "node:assert/strict";
import { test } from "node:test";
import { InvalidKeyError } from "../src/errors.js";
import { encodeSegment, getShard, normalizeKey } from "../src/keys.js";
import { mergeVersions } from "../src/versions.js";

test("keys are normalized as on the nodes", () => {
  const expectedByKey = {
    "/a/../%62": "/b",
    "/café/😀": "/caf%C3%A9/%F0%9F%98%80",
    "/a%2fb//c/.": "/a%2Fb//c/",
    "//host/a": "//host/a",
    "/a/%2e%2E/b": "/b",
    "/a\\b|'^[]": "/a%5Cb%7C'%5E%5B%5D",
  };
  for (const [key, expected] of Object.entries(expectedByKey)) {
    assert.equal(normalizeKey(key), expected);
  }
});

test("malformed, reserved and long keys are refused", () => {
  for (const key of [
    "a",
    "/a b",
    "/a?b",
    "/a#",
    "/%4",
    "/\n",
    "/\ud800",
    "/x/../_candor/batch",
    "/".padEnd(1025, "a"),
  ]) {
    assert.throws(() => normalizeKey(key), InvalidKeyError, key);
  }
});

test("a user's text stays one segment", () => {
  const segment = encodeSegment("../a b?%41#é@");
  assert.equal(segment, "..%2Fa%20b%3F%2541%23%C3%A9@");
  assert.equal(normalizeKey(`/users/${segment}`), `/users/${segment}`);
  assert.throws(() => encodeSegment(".."), InvalidKeyError);
});

test("the shard is CRC-32 modulo the count", () => {
  assert.equal(getShard("123456789", 2 ** 32), 0xcbf43926);
});

test("versions merge exactly at 18 digits, and a write stays beside a whole tick", () => {
  assert.equal(
    mergeVersions("1:5:731905284461700001, 0:10:0", "1:5:731905284461700000,0:9:7"),
    "0:10:0, 1:5:731905284461700001",
  );
  assert.equal(
    mergeVersions("0:4:1, 0:5:2", "0:9:999999999999999999"),
    "0:5:2, 0:9:999999999999999999",
  );
  assert.throws(() => mergeVersions("0:1"), /SHARD:TICK:INDEX/);
});
