export { CandorClient, type ClientOptions } from "./client.js";
export { Entry, Snapshot } from "./entry.js";
export {
  CandorError,
  ConflictError,
  InvalidKeyError,
  OutcomeUnknownError,
  UnavailableError,
} from "./errors.js";
export { encodeSegment, normalizeKey } from "./keys.js";
export type { Body, Session, WriteOptions } from "./session.js";
export type { Watch, WatchListener } from "./watch.js";
