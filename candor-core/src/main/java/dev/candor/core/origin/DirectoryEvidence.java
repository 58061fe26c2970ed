package dev.candor.core.origin;

/** What an origin's own host knows about the age of its data directory. */
public enum DirectoryEvidence {
  /** The host's memory has recorded the last write, and so reveals an old directory. */
  REMEMBERED,
  /** The host has rebooted. A snapshot of the disk looks like the current one. */
  UNKNOWN,
  /** The host has rebooted, and the files are copies of those on which the origin last ran. */
  COPIED
}
