//! The bounds of each check, and the mutations.

use crate::state::{KEY_COUNT, TICK_COUNT};
use {Fault::*, Mechanism::*, Write::*};

pub const ABSENT_ID: u8 = 2;

/// `Wan` cuts affect an edge's links to other regions, `Region` cuts those in its own. `In` and `Out` are one-way.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub enum Fault {
    Pause,
    Crash,
    WanCut,
    WanInCut,
    WanOutCut,
    RegionCut,
    RegionInCut,
    RegionOutCut,
}

/// The write of one tick. Key 0 exists at tick 0 and key 1 does not. `Empty` changes neither.
#[derive(Clone, Copy, Debug)]
pub enum Write {
    Put(u8),
    Delete(u8),
    Empty,
}

impl Write {
    pub fn get_key(self) -> Option<u8> {
        match self {
            Put(key) | Delete(key) => Some(key),
            Empty => None,
        }
    }
}

/// How often each event may still occur. A fault may hit any edge, and may overlap another.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Budget {
    pub faults: u8,
    pub false_timeouts: u8,
    pub leader_changes: u8,
    pub evictions: u8,
    pub truncations: u8,
}

#[derive(Clone, Default)]
pub struct Scenario {
    pub edge_count: usize,
    pub key_count: u8,
    pub writes: Vec<Write>,
    pub faults: Vec<Fault>,
    pub budget: Budget,
    pub has_merged_deltas: bool,
    pub has_snapshots: bool,
    /// An owner may also copy to the third edge, as when it replaces its standby.
    pub has_second_standby: bool,
    versions: [[u8; TICK_COUNT]; KEY_COUNT],
    key_ids: [[u8; TICK_COUNT]; KEY_COUNT],
}

impl Scenario {
    /// Parses words such as `edges=3 writes=put0,delete0 faults=2 kinds=Pause,Crash snapshots`.
    pub fn parse(text: &str) -> Scenario {
        let all_faults = [Pause, Crash, WanCut, WanInCut, WanOutCut, RegionCut, RegionInCut, RegionOutCut];
        let mut scenario = Scenario { edge_count: 3, key_count: 1, faults: all_faults.to_vec(), ..Scenario::default() };
        for word in text.split_whitespace() {
            let (name, value) = word.split_once('=').unwrap_or((word, ""));
            let parse_count =
                || value.parse::<u8>().unwrap_or_else(|_| panic!("{name} must be a number, not '{value}'"));
            let parse_write = |write| match write {
                "put0" => Put(0),
                "put1" => Put(1),
                "delete0" => Delete(0),
                "empty" => Empty,
                _ => panic!("a write must be put0, put1, delete0 or empty, not '{write}'"),
            };
            let parse_fault = |kind| {
                *all_faults
                    .iter()
                    .find(|fault| format!("{fault:?}") == kind)
                    .unwrap_or_else(|| panic!("unknown fault kind '{kind}'"))
            };
            match name {
                "edges" => scenario.edge_count = parse_count() as usize,
                "keys" => scenario.key_count = parse_count(),
                "writes" => scenario.writes = value.split(',').map(parse_write).collect(),
                "kinds" => scenario.faults = value.split(',').map(parse_fault).collect(),
                "faults" => scenario.budget.faults = parse_count(),
                "false_timeouts" => scenario.budget.false_timeouts = parse_count(),
                "leader_changes" => scenario.budget.leader_changes = parse_count(),
                "evictions" => scenario.budget.evictions = parse_count(),
                "truncations" => scenario.budget.truncations = parse_count(),
                "merged_deltas" => scenario.has_merged_deltas = true,
                "second_standby" => scenario.has_second_standby = true,
                "snapshots" => scenario.has_snapshots = true,
                _ => panic!("unknown scenario parameter '{name}'"),
            }
        }
        assert!(scenario.writes.len() < TICK_COUNT, "writes must have fewer than {TICK_COUNT} elements");
        let (mut versions, mut key_ids) = ([0, TICK_COUNT as u8], [0, ABSENT_ID]);
        for tick in 0..TICK_COUNT {
            if let Some(&write @ (Put(key) | Delete(key))) =
                tick.checked_sub(1).and_then(|index| scenario.writes.get(index))
            {
                let key = key as usize;
                versions[key] = (key * TICK_COUNT + tick) as u8;
                key_ids[key] = match write {
                    Delete(_) => ABSENT_ID,
                    _ if key_ids[key] == ABSENT_ID => key_ids.contains(&0) as u8, // The lowest free ID.
                    _ => key_ids[key],
                };
            }
            for key in 0..KEY_COUNT {
                (scenario.versions[key][tick], scenario.key_ids[key][tick]) = (versions[key], key_ids[key]);
            }
        }
        scenario
    }

    pub fn get_version(&self, key: u8, tick: u8) -> u8 {
        self.versions[key as usize][tick as usize]
    }

    pub fn get_key_id(&self, version: u8) -> u8 {
        self.key_ids[version as usize / TICK_COUNT][version as usize % TICK_COUNT]
    }

    pub fn get_changed_ids(&self, tick: u8) -> u8 {
        let key_ids = self.writes[tick as usize - 1].get_key().map(|key| self.key_ids[key as usize]);
        key_ids.map_or(0, |key_ids| 1 << key_ids[tick as usize - 1] | 1 << key_ids[tick as usize])
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
#[rustfmt::skip]
pub enum Mechanism {
    // The log and requests.
    KeyInEntry, CurrentThrough, PushOnlyAtSeal, PushBeforeAnswer, SingleFlight, HeldVersions, LogLookup,
    RequestCursorBound, RepeatWithNewCursor, ContiguousCursor, RequestGeneration,
    // The standby.
    Standby, InitialCopy, TransferGeneration, NoCursorDuringHandover,
    // Reports and grants.
    Takeover, ReportEcho, ReportPeerFlag, RequireBetterCandidate, PreferHighestCursor, ReportGeneration,
    ReportCursorBound, DurableOwner, DurableFormerOwners, FormerOwnerSet,
    // The handover.
    Suffix, SuffixWithoutBodies, AwaitFormerOwners, DrainClosedLog, CloseOnLostConnection, Handover, DropPlaceholders,
    GoneTimeout,
    // Parts of the progress property.
    SuffixException, DirectFetch,
}

/// Each must pass.
pub const SCENARIOS: &[&str] = &[
    "writes=put0,put0 faults=1 kinds=Pause,Crash",
    "writes=put0 faults=1 leader_changes=1",
    "writes=put0 faults=1 evictions=1",
    "writes=put0 faults=2 kinds=Pause,Crash",
    "writes=put0,empty faults=1 merged_deltas",
    "writes=put0 faults=1 snapshots",
    "writes=put0 faults=1 truncations=1",
    "writes=put0 faults=1 kinds=Pause,RegionCut second_standby",
    "writes=put0 faults=2 kinds=Pause second_standby",
    "keys=2 writes=delete0,put1 merged_deltas",
    "faults=2",
    "writes=put0 false_timeouts=2",
    "false_timeouts=3 leader_changes=1",
    "edges=2 writes=put0,put0 faults=1",
    "edges=1 writes=put0,put0 faults=1 leader_changes=1 evictions=1",
];

/// The mechanism to remove, the expected violation, and a scenario that passes without the removal.
pub const MUTATIONS: &[(Mechanism, &str, &str)] = &[
    (KeyInEntry, "wrong or stale value", "edges=1 keys=2 writes=delete0,put1"),
    (CurrentThrough, "wrong or stale value", "writes=put0"),
    (PushOnlyAtSeal, "second body", "writes=put0"),
    (PushBeforeAnswer, "second body", "writes=put0"),
    (SingleFlight, "second request", "writes=put0"),
    (HeldVersions, "second body", "writes=put0,empty merged_deltas"),
    (LogLookup, "second body", "writes=put0"),
    (RequestCursorBound, "second body", "writes=put0 truncations=1"),
    (RepeatWithNewCursor, "read blocked", "writes=put0,empty merged_deltas"),
    (ContiguousCursor, "second body", "writes=put0,put0 snapshots"),
    (RequestGeneration, "second body", "faults=1 kinds=Pause"),
    (Standby, "read blocked", "faults=1 kinds=Pause"),
    (InitialCopy, "second request", "leader_changes=1 faults=1 kinds=Pause"),
    (TransferGeneration, "second body", "writes=put0 faults=1 kinds=Pause"),
    (NoCursorDuringHandover, "second request", "false_timeouts=2"),
    (Takeover, "owner unreachable", "faults=1 kinds=Pause"),
    (ReportEcho, "read blocked", "faults=1 kinds=WanInCut"),
    (ReportPeerFlag, "owner unreachable", "faults=1 kinds=RegionOutCut"),
    (RequireBetterCandidate, "unbounded takeovers", "edges=2 faults=1 kinds=RegionCut"),
    (PreferHighestCursor, "read blocked", "faults=1 kinds=Pause"),
    (ReportGeneration, "second request", "leader_changes=1 faults=1 kinds=Pause"),
    (ReportCursorBound, "second body", "writes=put0 truncations=1 faults=1 kinds=Pause"),
    (Suffix, "read blocked", "faults=1 kinds=Pause"),
    (SuffixWithoutBodies, "second body", "writes=put0 faults=1 kinds=Pause"),
    (SuffixException, "read blocked", "writes=put0 faults=1 kinds=Pause"),
    (AwaitFormerOwners, "second body", "writes=put0 faults=1 kinds=Pause"),
    (FormerOwnerSet, "second request", "false_timeouts=2"),
    (DrainClosedLog, "second body", "writes=put0 faults=1 kinds=Pause"),
    (CloseOnLostConnection, "read blocked", "faults=1 kinds=WanCut"),
    (Handover, "read blocked", "faults=1 kinds=WanInCut"),
    (DropPlaceholders, "read blocked", "faults=1 kinds=WanInCut"),
    (GoneTimeout, "read blocked", "faults=1 kinds=Crash"),
    (DurableOwner, "second request", "leader_changes=1 faults=1 kinds=Pause"),
    (DurableFormerOwners, "second request", "leader_changes=1 faults=1 kinds=Pause"),
    (DirectFetch, "owner unreachable", "faults=1 kinds=RegionCut"),
];
