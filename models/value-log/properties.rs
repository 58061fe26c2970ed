//! The faults, and the properties that must hold under them.

use crate::checker::{Actor::*, Model, Steps};
use crate::protocol::ValueLog;
use crate::scenarios::{Fault::*, Mechanism::*, ABSENT_ID};
use crate::state::*;

/// The evidence for "one refetch". No rule of the protocol reads it.
#[derive(Clone, Copy, Default, Hash)]
pub struct Audit {
    /// Versions whose body was sent, or that were requested, with no listed exception since.
    pub sent_versions: BitSet,
    pub requested_versions: BitSet,
    /// The requested versions whose request the leader has not read yet.
    pub unread_versions: BitSet,
    /// Versions that an edge evicted and that were not sent since. Requests for their keys are not counted.
    pub evicted_versions: BitSet,
    /// The present fault is the only one, and the standby had a valid cursor when it began.
    pub is_single_fault: bool,
    pub violation: Option<&'static str>,
}

impl Audit {
    /// Records a listed exception: the entry was evicted, lost with its connection, or is on a gone edge.
    pub fn excuse_entry(&mut self, entry: &Entry) {
        self.sent_versions &= !((entry.has_body as u8) << entry.version);
        self.requested_versions &= !get_all_versions(get_key(entry.version));
    }

    /// Records that the answers to the edge's open requests are lost with their connection.
    pub fn excuse_flights(&mut self, edge: &Edge) {
        edge.flights.iter().flatten().for_each(|read| self.requested_versions &= !get_all_versions(read.key));
    }
}

impl Model for ValueLog {
    type State = State;

    fn create_state(&self) -> State {
        let mut edges = [Edge { delta_ends: 1, ..Edge::default() }; 3];
        edges[1].standby_cursor = self.has(Standby).then_some(0);
        edges[self.scenario.edge_count..].iter_mut().for_each(|edge| edge.fault = Some(Crash));
        let generations = vec![Generation::default()];
        let budget = self.scenario.budget;
        State { tick: 0, queued_pushes: vec![], generations, edges, budget, audit: Audit::default() }
    }

    fn list_steps(&self, state: &State, steps: &mut Steps<State>) {
        self.list_leader_steps(state, steps);
        for edge in (0..3).filter(|&edge| state.is_running(edge)) {
            self.list_edge_steps(state, edge, steps);
            if state.is_owner(edge) {
                self.list_owner_steps(state, edge, steps);
            }
        }
        self.list_faults(state, steps);
    }

    fn check_state(&self, state: &State, is_quiescent: bool) -> Result<(), &'static str> {
        state.audit.violation.map_or(Ok(()), Err)?;
        for edge in &state.edges {
            for entry in edge.store.iter().flatten() {
                let tick = self.get_current_through(edge, entry);
                if self.scenario.get_version(get_key(entry.version), tick) != entry.version {
                    return Err("wrong or stale value");
                }
            }
        }
        // A mutation must break a promise, not only this invariant.
        if self.removed.is_none() && state.audit.sent_versions & !self.find_reachable_versions(state) != 0 {
            return Err("sent version missing");
        }
        if is_quiescent {
            self.check_progress(state)?;
        }
        Ok(())
    }
}

impl ValueLog {
    pub fn list_reads(&self, tick: u8) -> impl Iterator<Item = Read> {
        let exact_tick_count = if self.scenario.has_snapshots { tick + 1 } else { 0 };
        (0..self.scenario.key_count).flat_map(move |key| {
            let snapshots = (0..exact_tick_count).map(move |tick| Read { key, tick, is_exact: true });
            snapshots.chain([Read { key, tick, is_exact: false }])
        })
    }

    fn list_faults(&self, state: &State, steps: &mut Steps<State>) {
        let (grant, budget) = (state.get_grant(), state.budget);
        for (edge, this) in state.edges.iter().enumerate() {
            for &fault in self.scenario.faults.iter().filter(|_| budget.faults > 0 && this.fault.is_none()) {
                steps.add_step(Environment, format_args!("edge {edge}: {fault:?}"), |next| {
                    next.budget.faults -= 1;
                    next.audit.is_single_fault =
                        state.count_link_faults_and_pauses() == 0 && (state.is_standby_ready() || !self.has(Standby));
                    next.edges[edge].fault = Some(fault);
                });
            }
            if this.fault.is_some_and(|fault| fault != Crash) {
                steps.add_step(Environment, format_args!("edge {edge} recovers"), |next| {
                    (next.edges[edge].fault, next.audit.is_single_fault) = (None, false)
                });
            }
            let can_evict = budget.evictions > 0 && state.is_running(edge);
            for entry in this.store.iter().flatten().filter(|entry| can_evict && entry.has_body) {
                steps.add_step(Environment, format_args!("edge {edge} evicts version {}", entry.version), |next| {
                    next.budget.evictions -= 1;
                    next.edges[edge].store[entry.version as usize] = None;
                    next.audit.excuse_entry(entry);
                    next.audit.evicted_versions |= 1 << entry.version;
                });
            }
            let is_granted = edge == grant.owner as usize;
            let has_acknowledged = this.generation == state.get_generation() && self.get_cursor(this) > grant.log_start;
            if budget.truncations > 0 && is_granted && has_acknowledged {
                steps.add_step(Environment, format_args!("leader truncates its log at the owner's cursor"), |next| {
                    next.budget.truncations -= 1;
                    next.audit.is_single_fault = false;
                    next.generations.last_mut().unwrap().log_start = self.get_cursor(this);
                });
            }
            if budget.leader_changes > 0 && (is_granted || (!self.has(DurableOwner) && state.is_owner(edge))) {
                let is_durable = self.has(DurableFormerOwners) && is_granted;
                let former_owners = if is_durable { grant.former_owners } else { 0 };
                steps.add_step(Environment, format_args!("a new leader starts an empty log for edge {edge}"), |next| {
                    next.budget.leader_changes -= 1;
                    next.audit.is_single_fault = false;
                    next.queued_pushes.clear();
                    next.generations.iter_mut().for_each(|grant| grant.is_leader_lost = true);
                    next.start_generation(Generation { owner: edge as u8, former_owners, ..Generation::default() });
                });
            }
        }
    }

    /// Charges a request to the version that is current at its tick. A deposed owner's is discarded unread.
    pub fn audit_request(&self, state: &mut State, edge: usize, read: Read) {
        let (version, this) = (self.scenario.get_version(read.key, read.tick), &state.edges[edge]);
        let is_revalidation = this.store[version as usize].is_some() && self.may_revalidate(this, version);
        let is_evicted = state.audit.evicted_versions & get_all_versions(read.key) != 0;
        if this.generation == state.get_generation() && !is_revalidation && !is_evicted {
            // If a later version ended the earlier request, a snapshot may use that version's one request.
            let held_versions = this.list_entries(read.key).map(|entry| entry.version);
            let mut versions =
                [version].into_iter().chain(held_versions.filter(|&held| read.is_exact && held > version));
            let Some(version) = versions.find(|&version| !contains(state.audit.requested_versions, version)) else {
                state.audit.violation = Some("second request");
                return;
            };
            state.audit.requested_versions |= 1 << version;
            state.audit.unread_versions |= 1 << version;
        }
    }

    /// A request counts as read if the leader has appended its answer or found one in transit.
    pub fn audit_arrival(&self, state: &mut State, request: &Request) {
        let grant = &state.generations[request.generation as usize];
        let received_indexes = state.edges[grant.owner as usize].received_indexes;
        let mut unreceived = (0..).zip(&grant.log).filter(|(index, _)| !contains(received_indexes, *index));
        if unreceived.any(|(_, entry)| get_key(entry.version) == request.read.key) {
            state.audit.unread_versions &= !(1 << self.scenario.get_version(request.read.key, request.read.tick));
        }
    }

    /// Only a cut link or a lost leader excuses the entries that an owner has not received. A pause does not.
    pub fn audit_closing(&self, state: &mut State, generation: u8) {
        if state.is_connection_lost(generation) {
            let grant = &state.generations[generation as usize];
            let owner = &state.edges[grant.owner as usize];
            state.audit.excuse_flights(owner);
            for (_, entry) in (0..).zip(&grant.log).filter(|(index, _)| !contains(owner.received_indexes, *index)) {
                state.audit.excuse_entry(entry);
            }
        }
    }

    /// A crash or a split excuses what the gone edge holds or was being sent, and nothing else.
    pub fn audit_gone_edge(&self, state: &mut State, edge: usize) {
        let logs = state.generations.iter().filter(|grant| grant.owner as usize == edge).flat_map(|grant| &grant.log);
        logs.chain(state.edges[edge].store.iter().flatten()).for_each(|entry| state.audit.excuse_entry(entry));
        state.audit.excuse_flights(&state.edges[edge]);
    }

    /// The listed exceptions for a request without a body: a merged delta, or a shared absent-key ID.
    pub fn may_revalidate(&self, this: &Edge, version: Version) -> bool {
        !(this.delta_ends + 1).is_power_of_two() || self.scenario.get_key_id(version) == ABSENT_ID
    }

    /// Returns the versions whose body is on the owner or an awaited former owner, or on its way to one of them.
    fn find_reachable_versions(&self, state: &State) -> BitSet {
        let grant = state.get_grant();
        let owner = &state.edges[grant.owner as usize];
        let awaited =
            if owner.generation == state.get_generation() { owner.awaited_owners } else { grant.former_owners };
        let holders = awaited | 1 << grant.owner;
        let mut entries: Vec<&Entry> = vec![];
        for edge in (0..3).filter(|&edge| contains(holders, edge)) {
            entries.extend(state.edges[edge as usize].store.iter().flatten());
            entries.extend(state.generations.iter().filter(|grant| grant.owner == edge).flat_map(|grant| &grant.log));
        }
        entries.iter().fold(0, |set, entry| set | (entry.has_body as u8) << entry.version)
    }

    /// With one edge cut off, or any paused, every read on a running edge completes, with two exceptions.
    fn check_progress(&self, state: &State) -> Result<(), &'static str> {
        let owner = state.get_grant().owner as usize;
        let this = &state.edges[owner];
        let fault_count = state.count_link_faults_and_pauses();
        let has_only_pauses = state.edges.iter().all(|edge| matches!(edge.fault, None | Some(Pause | Crash)));
        if (fault_count > 1 && !has_only_pauses) || state.edges.iter().all(|edge| edge.fault.is_some()) {
            return Ok(());
        }
        let is_handover_blocked = (0..3).any(|other| {
            contains(this.awaited_owners, other as u8)
                && (state.edges[other].fault == Some(Pause) || self.is_gone(state, owner, other))
        });
        let has_three_edges = state.edges.iter().all(|edge| edge.fault != Some(Crash));
        for reader in (0..3).filter(|&reader| state.is_running(reader)) {
            if !state.can_exchange(reader, owner) {
                // A split: the reader fetches without a grant. A takeover must spare healthy readers that.
                let needs_takeover = state.edges[reader].fault.is_none() && has_three_edges;
                if !self.has(DirectFetch) || !state.is_running(owner) || needs_takeover {
                    return Err("owner unreachable");
                }
                continue;
            }
            for read in self.list_reads(state.tick) {
                let may_wait = is_handover_blocked
                    && match self.find_entry(this, read) {
                        // Exception 1: the version is in the suffix, and only the former owner can have its body.
                        Some(_) => self.has(SuffixException),
                        // Exception 2: the takeover had no valid cursor, which takes a second fault.
                        None => !this.has_suffix && !state.audit.is_single_fault,
                    };
                if !may_wait && !self.find_entry(this, read).is_some_and(|entry| entry.has_body) {
                    return Err("read blocked");
                }
            }
        }
        let needs_standby = fault_count == 0 && this.awaited_owners == 0 && state.get_standby(owner).is_some();
        if needs_standby && self.has(Standby) && !state.is_standby_ready() {
            return Err("standby not ready");
        }
        Ok(())
    }
}
