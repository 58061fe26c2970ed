//! The state of one slot: one shard's leader, three edges of one region, and the messages in transit.

use crate::properties::Audit;
use crate::scenarios::{Budget, Fault, Fault::*};

pub const KEY_COUNT: usize = 2;
pub const TICK_COUNT: usize = 4;
pub const MAX_GENERATION_COUNT: usize = 7;

/// A version is `key * TICK_COUNT + tick`. Sets of versions, edges and log indexes are bit masks.
pub type Version = u8;
pub type BitSet = u8;

#[derive(Clone, Copy, Hash, PartialEq)]
pub struct Entry {
    pub version: Version,
    pub current_through: u8,
    pub has_body: bool,
}

/// An edge's entries, by version. An entry without a body is a placeholder.
pub type Store = [Option<Entry>; KEY_COUNT * TICK_COUNT];

/// A read needs a version that was current at `tick` or, unless `is_exact` (a snapshot), later.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct Read {
    pub key: u8,
    pub tick: u8,
    pub is_exact: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct Request {
    pub generation: u8,
    pub cursor: u8,
    pub read: Read,
    pub held_versions: BitSet,
}

/// From the owner to its standby, or from a former owner to the owner.
#[derive(Clone, Copy, Hash, PartialEq)]
pub struct Transfer {
    pub receiver: u8,
    pub generation: u8,
    pub cursor: Option<u8>,
    pub entries: Store,
}

/// A grant and its log. An earlier generation's log stands for its messages in transit.
#[derive(Clone, Default, Hash)]
pub struct Generation {
    pub owner: u8,
    pub former_owners: BitSet,
    /// The previous log after the new owner's cursor, if that cursor was valid.
    pub suffix: Option<Vec<Entry>>,
    pub log: Vec<Entry>,
    pub log_start: u8,
    /// The leader that held this log has been replaced.
    pub is_leader_lost: bool,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub struct Edge {
    pub fault: Option<Fault>,
    pub generation: u8,
    pub store: Store,
    /// The ticks at which the received deltas end. A missing tick is inside a merged delta.
    pub delta_ends: BitSet,
    pub standby_cursor: Option<u8>,
    // An owner's state.
    pub received_indexes: BitSet,
    pub awaited_owners: BitSet,
    pub has_suffix: bool,
    pub flights: [Option<Read>; KEY_COUNT],
    // This edge's messages in transit. Each key's last two requests may arrive in any order, repeatedly.
    pub requests: [[Option<Request>; 2]; KEY_COUNT],
    pub transfer: Option<Transfer>,
}

#[derive(Clone, Hash)]
pub struct State {
    pub tick: u8,
    /// The pushes that wait for a responsive owner. They survive a takeover, but not their leader.
    pub queued_pushes: Vec<Entry>,
    pub generations: Vec<Generation>,
    pub edges: [Edge; 3],
    pub budget: Budget,
    pub audit: Audit,
}

impl State {
    pub fn append_entry(&mut self, generation: u8, entry: Entry) {
        if entry.has_body && contains(self.audit.sent_versions, entry.version) {
            self.audit.violation = Some("second body");
        }
        self.audit.sent_versions |= (entry.has_body as u8) << entry.version;
        self.audit.evicted_versions &= !((entry.has_body as u8) << entry.version);
        let log = &mut self.generations[generation as usize].log;
        log.push(entry);
        if log.len() > BitSet::BITS as usize {
            self.audit.violation = Some("unbounded log");
        }
    }

    pub fn append_queued_pushes(&mut self) {
        for entry in std::mem::take(&mut self.queued_pushes) {
            self.append_entry(self.get_generation(), entry);
        }
    }

    pub fn start_generation(&mut self, grant: Generation) {
        self.audit.requested_versions &= !std::mem::take(&mut self.audit.unread_versions);
        self.generations.push(grant);
        if self.generations.len() > MAX_GENERATION_COUNT {
            self.audit.violation = Some("unbounded takeovers");
        }
    }

    pub fn get_generation(&self) -> u8 {
        self.generations.len() as u8 - 1
    }

    pub fn get_grant(&self) -> &Generation {
        self.generations.last().unwrap()
    }

    /// Returns whether `edge` owns the slot in the latest generation that it knows.
    pub fn is_owner(&self, edge: usize) -> bool {
        self.generations[self.edges[edge].generation as usize].owner as usize == edge
    }

    pub fn get_standby(&self, owner: usize) -> Option<usize> {
        [(owner + 1) % 3, (owner + 2) % 3].into_iter().find(|&edge| self.edges[edge].fault != Some(Crash))
    }

    pub fn is_standby_ready(&self) -> bool {
        let grant = self.get_grant();
        let has_valid_cursor = |edge: &Edge| {
            edge.generation == self.get_generation()
                && edge.standby_cursor.is_some_and(|cursor| cursor >= grant.log_start)
        };
        self.edges[grant.owner as usize].fault.is_none()
            && self.get_standby(grant.owner as usize).is_some_and(|standby| has_valid_cursor(&self.edges[standby]))
    }

    pub fn is_running(&self, edge: usize) -> bool {
        !matches!(self.edges[edge].fault, Some(Pause | Crash))
    }

    pub fn is_link_up(&self, sender: usize, receiver: usize) -> bool {
        sender == receiver
            || !(matches!(self.edges[sender].fault, Some(RegionOutCut | RegionCut))
                || matches!(self.edges[receiver].fault, Some(RegionInCut | RegionCut)))
    }

    pub fn can_exchange(&self, first: usize, second: usize) -> bool {
        self.is_running(first)
            && self.is_running(second)
            && self.is_link_up(first, second)
            && self.is_link_up(second, first)
    }

    pub fn can_reach_leader(&self, edge: usize) -> bool {
        !matches!(self.edges[edge].fault, Some(Pause | Crash | WanInCut | WanOutCut | WanCut))
    }

    pub fn is_connection_lost(&self, generation: u8) -> bool {
        let grant = &self.generations[generation as usize];
        grant.is_leader_lost || !self.can_reach_leader(grant.owner as usize)
    }

    pub fn count_link_faults_and_pauses(&self) -> usize {
        self.edges.iter().filter(|edge| edge.fault.is_some_and(|fault| fault != Crash)).count()
    }
}

impl Edge {
    pub fn get_received_tick(&self) -> u8 {
        self.delta_ends.ilog2() as u8
    }

    pub fn list_entries(&self, key: u8) -> impl Iterator<Item = &Entry> {
        self.store.iter().flatten().filter(move |entry| get_key(entry.version) == key)
    }

    pub fn end_handover(&mut self) {
        self.has_suffix = false;
        self.store = self.store.map(|entry| entry.filter(|entry| entry.has_body));
    }
}

pub fn get_key(version: Version) -> u8 {
    version / TICK_COUNT as u8
}

pub fn get_all_versions(key: u8) -> BitSet {
    0b1111 << (key * TICK_COUNT as u8)
}

pub fn contains(set: BitSet, element: u8) -> bool {
    set >> element & 1 == 1
}
