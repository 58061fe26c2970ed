//! The rules of the value log.
//!
//! `self.has(Mechanism)` is true except in the mutation that removes that mechanism. Reads are implicit: an owner may
//! be asked for any key at any time. Lines that mention `audit` observe the protocol and are not part of it.

use crate::checker::{Actor, Actor::*, Steps};
use crate::scenarios::{Fault::*, Mechanism, Mechanism::*, Scenario, ABSENT_ID};
use crate::state::*;

pub struct ValueLog {
    pub scenario: Scenario,
    pub removed: Option<Mechanism>,
}

impl ValueLog {
    pub fn list_leader_steps(&self, state: &State, steps: &mut Steps<State>) {
        let push_value = |next: &mut State, key| {
            let version = self.scenario.get_version(key, next.tick);
            next.queued_pushes.push(Entry { version, current_through: next.tick, has_body: true });
        };
        // Any write may be pushed or not, which covers every push policy, interest set and budget.
        if let Some(write) = self.scenario.writes.get(state.tick as usize) {
            steps.add_step(Environment, format_args!("leader seals {write:?}"), |next| next.tick += 1);
            if let Some(key) = write.get_key() {
                steps.add_step(Environment, format_args!("leader seals and pushes {write:?}"), |next| {
                    next.tick += 1;
                    push_value(next, key);
                    next.append_queued_pushes();
                });
                steps.add_step(Environment, format_args!("leader seals and queues {write:?}"), |next| {
                    next.tick += 1;
                    push_value(next, key);
                });
            }
        }
        // A push that expires in the queue is one that was not made.
        if !state.queued_pushes.is_empty() {
            steps.add_step(Environment, format_args!("leader appends its queued pushes"), State::append_queued_pushes);
        }
        if !self.has(PushOnlyAtSeal) && state.queued_pushes.is_empty() {
            steps.add_step(Environment, format_args!("leader pushes key 0 late"), |next| push_value(next, 0));
        }
        for edge in (0..3).filter(|&edge| !matches!(state.edges[edge].fault, Some(WanOutCut | WanCut))) {
            for request in state.edges[edge].requests.iter().flatten().flatten() {
                steps.add_step(Protocol, format_args!("leader receives from edge {edge}: {request:?}"), |next| {
                    self.execute_request(next, request)
                });
            }
        }
        for edge in (0..3).filter(|&edge| edge != state.get_grant().owner as usize && self.is_candidate(state, edge)) {
            let is_due = self.has(Takeover) && self.is_takeover_due(state, edge);
            let latest_cursor = state.edges[edge].standby_cursor;
            // The leader may act on any earlier report of this generation, and after a false timeout.
            let cursors = [None].into_iter().chain((0..latest_cursor.map_or(0, |cursor| cursor + 1)).map(Some));
            for cursor in cursors.filter(|_| is_due || state.budget.false_timeouts > 0) {
                let actor = if is_due && cursor == latest_cursor { Protocol } else { Environment };
                let is_timely = cursor == latest_cursor || cursor >= Some(state.get_grant().log_start);
                steps.add_step(
                    actor,
                    format_args!("leader grants the slot to edge {edge}, cursor {cursor:?}"),
                    |next| {
                        next.budget.false_timeouts -= !is_due as u8;
                        next.audit.is_single_fault &= is_due && is_timely;
                        self.grant_slot(next, edge, cursor);
                    },
                );
            }
        }
    }

    fn execute_request(&self, state: &mut State, request: &Request) {
        let Request { generation, cursor, read, held_versions } = *request;
        let log_start = state.generations[generation as usize].log_start;
        if (self.has(RequestGeneration) && generation != state.get_generation())
            || (self.has(RequestCursorBound) && cursor < log_start)
        {
            return;
        }
        if self.has(PushBeforeAnswer) {
            state.append_queued_pushes();
        }
        let requested_version = self.scenario.get_version(read.key, read.tick);
        // A snapshot gets every version from its tick on; any other read gets the latest.
        for tick in (if read.is_exact { read.tick } else { state.tick }..=state.tick).rev() {
            let version = self.scenario.get_version(read.key, tick);
            let log = &state.generations[generation as usize].log;
            let is_in_transit = log[cursor.max(log_start) as usize..].iter().any(|entry| entry.version == version);
            let is_held = self.has(HeldVersions) && contains(held_versions, version);
            if !(self.has(LogLookup) && is_in_transit) && (!is_held || version == requested_version) {
                let owner = &state.edges[state.generations[generation as usize].owner as usize];
                if is_held && !self.may_revalidate(owner, version) {
                    state.audit.violation = Some("second request");
                }
                state.append_entry(generation, Entry { version, current_through: tick, has_body: !is_held });
            }
        }
        self.audit_arrival(state, request);
    }

    fn is_candidate(&self, state: &State, edge: usize) -> bool {
        state.edges[edge].fault != Some(Crash)
            && (state.edges[edge].generation == state.get_generation() || !self.has(ReportGeneration))
    }

    /// What timely reports tell the leader: 0 without a round trip to it, 1 without one to a peer, otherwise 2.
    fn get_connectivity(&self, state: &State, edge: usize) -> u8 {
        let is_reporting =
            state.can_reach_leader(edge) || (!self.has(ReportEcho) && state.edges[edge].fault == Some(WanInCut));
        let has_peer = (0..3).any(|peer| peer != edge && state.can_exchange(edge, peer)) || !self.has(ReportPeerFlag);
        is_reporting as u8 * (1 + has_peer as u8)
    }

    fn is_takeover_due(&self, state: &State, edge: usize) -> bool {
        let get_cursor = |edge: usize| state.edges[edge].standby_cursor.filter(|_| self.has(PreferHighestCursor));
        let get_rank = |edge| (self.get_connectivity(state, edge), get_cursor(edge));
        let (connectivity, owner_connectivity) = (get_rank(edge).0, get_rank(state.get_grant().owner as usize).0);
        let is_better = if self.has(RequireBetterCandidate) {
            connectivity > owner_connectivity
        } else {
            connectivity > 0 && owner_connectivity < 2
        };
        is_better && (0..3).all(|other| !self.is_candidate(state, other) || get_rank(other) <= get_rank(edge))
    }

    fn grant_slot(&self, state: &mut State, edge: usize, cursor: Option<u8>) {
        let old = state.get_grant().clone();
        let cursor = cursor.filter(|&cursor| !self.has(ReportCursorBound) || cursor >= old.log_start);
        let suffix = cursor.map(|cursor| old.log.iter().skip(cursor.max(old.log_start) as usize).copied().collect());
        let inherited_owners = if suffix.is_none() && self.has(FormerOwnerSet) { old.former_owners } else { 0 };
        let former_owners = (inherited_owners | 1 << old.owner) & !(1 << edge);
        let suffix = suffix.filter(|_| self.has(Suffix));
        state.start_generation(Generation { owner: edge as u8, former_owners, suffix, ..Generation::default() });
        if !self.has(SuffixWithoutBodies) {
            let entries = state.generations.last_mut().unwrap().suffix.replace(vec![]);
            entries.into_iter().flatten().for_each(|entry| state.append_entry(state.get_generation(), entry));
        }
    }

    pub fn list_edge_steps(&self, state: &State, edge: usize, steps: &mut Steps<State>) {
        let this = &state.edges[edge];
        for generation in this.generation + 1..=state.get_generation() {
            if !self.may_close_log(state, edge, generation - 1) {
                break;
            }
            steps.add_step(Protocol, format_args!("edge {edge} learns generation {generation}"), |next| {
                self.adopt_grant(next, edge, generation)
            });
        }
        for receiver in (0..3).filter(|&receiver| receiver != edge) {
            let Some((actor, transfer)) = self.create_transfer(state, edge, receiver) else { continue };
            // A transfer that would change nothing is left out, so that the system can become quiescent.
            let mut updated = state.edges[receiver];
            self.apply_transfer(&mut updated, edge, &transfer);
            if updated != state.edges[receiver] {
                let cursor = transfer.cursor;
                steps.add_step(actor, format_args!("edge {edge} copies to {receiver}, cursor {cursor:?}"), |next| {
                    next.edges[edge].transfer = Some(transfer)
                });
            }
        }
        for sender in (0..3).filter(|&sender| state.is_link_up(sender, edge)) {
            if let Some(transfer) = state.edges[sender].transfer.filter(|transfer| transfer.receiver as usize == edge) {
                steps.add_step(Protocol, format_args!("edge {edge} receives edge {sender}'s copy"), |next| {
                    next.edges[sender].transfer = None;
                    self.apply_transfer(&mut next.edges[edge], sender, &transfer);
                });
            }
        }
    }

    /// A deposed owner receives the rest of its log before it hands over, unless its connection is lost.
    fn may_close_log(&self, state: &State, edge: usize, generation: u8) -> bool {
        let (grant, this) = (&state.generations[generation as usize], &state.edges[edge]);
        let received_count = if this.generation == generation { this.received_indexes.count_ones() } else { 0 };
        grant.owner as usize != edge
            || received_count as usize == grant.log.len()
            || (self.has(CloseOnLostConnection) && state.is_connection_lost(generation))
            || !self.has(DrainClosedLog)
    }

    fn adopt_grant(&self, state: &mut State, edge: usize, generation: u8) {
        let was_owner = state.is_owner(edge);
        for closed in state.edges[edge].generation..generation {
            if state.generations[closed as usize].owner as usize == edge {
                self.audit_closing(state, closed);
                state.edges[edge].received_indexes = 0;
                state.generations[closed as usize] = Generation { owner: edge as u8, ..Generation::default() };
            }
        }
        let (grant, this) = (&state.generations[generation as usize], &mut state.edges[edge]);
        (this.generation, this.standby_cursor) = (generation, None);
        (this.flights, this.requests) = Default::default();
        let is_owner = grant.owner as usize == edge;
        if !(was_owner && is_owner) {
            this.end_handover();
            this.awaited_owners = if is_owner && self.has(AwaitFormerOwners) { grant.former_owners } else { 0 };
        }
    }

    fn create_transfer(&self, state: &State, edge: usize, receiver: usize) -> Option<(Actor, Transfer)> {
        let this = &state.edges[edge];
        let grant = &state.generations[this.generation as usize];
        let entries = this.store.map(|entry| entry.filter(|entry| entry.has_body));
        let mut transfer = Transfer { receiver: receiver as u8, generation: this.generation, cursor: None, entries };
        if !state.is_owner(edge) {
            let is_awaited =
                receiver == grant.owner as usize && contains(state.edges[receiver].awaited_owners, edge as u8);
            return (is_awaited && self.has(Handover)).then_some((Protocol, transfer));
        }
        if !self.has(InitialCopy) {
            transfer.entries = entries
                .map(|entry| entry.filter(|entry| grant.log.iter().any(|logged| logged.version == entry.version)));
        }
        if this.awaited_owners == 0 || !self.has(NoCursorDuringHandover) {
            transfer.cursor = Some(self.get_cursor(this));
        }
        if state.get_standby(edge) == Some(receiver) {
            self.has(Standby).then_some((Protocol, transfer))
        } else {
            self.scenario.has_second_standby.then_some((Environment, transfer))
        }
    }

    fn apply_transfer(&self, this: &mut Edge, sender: usize, transfer: &Transfer) {
        transfer.entries.iter().flatten().for_each(|&entry| self.install_entry(this, entry));
        if transfer.generation == this.generation || !self.has(TransferGeneration) {
            this.standby_cursor = this.standby_cursor.max(transfer.cursor);
            self.stop_awaiting(this, sender);
        }
    }

    fn stop_awaiting(&self, this: &mut Edge, former_owner: usize) {
        this.awaited_owners &= !(1 << former_owner);
        if this.awaited_owners == 0 && self.has(DropPlaceholders) {
            this.end_handover();
        }
    }

    pub fn list_owner_steps(&self, state: &State, edge: usize, steps: &mut Steps<State>) {
        let this = &state.edges[edge];
        let grant = &state.generations[this.generation as usize];
        // Only an owner's stream affects the protocol, so the other edges' streams advance once they own.
        let from_tick = this.get_received_tick();
        let last_tick = if self.scenario.has_merged_deltas { state.tick } else { state.tick.min(from_tick + 1) };
        for tick in from_tick + 1..=last_tick {
            steps.add_step(Protocol, format_args!("edge {edge} receives the delta ({from_tick}, {tick}]"), |next| {
                next.edges[edge].delta_ends |= 1 << tick
            });
        }
        if !matches!(this.fault, Some(WanInCut | WanCut)) {
            for (index, &entry) in (0..).zip(&grant.log).filter(|(index, _)| !contains(this.received_indexes, *index)) {
                steps.add_step(Protocol, format_args!("edge {edge} receives log entry {index}"), |next| {
                    next.edges[edge].received_indexes |= 1 << index;
                    if entry.has_body || this.store[entry.version as usize].is_some() {
                        self.install_entry(&mut next.edges[edge], entry);
                    }
                });
            }
            if let Some(suffix) = grant.suffix.as_ref().filter(|_| this.awaited_owners != 0 && !this.has_suffix) {
                steps.add_step(Protocol, format_args!("edge {edge} receives a suffix of {}", suffix.len()), |next| {
                    next.edges[edge].has_suffix = true;
                    for &entry in suffix {
                        self.install_entry(&mut next.edges[edge], Entry { has_body: false, ..entry });
                    }
                });
            }
        }
        // This timeout takes seconds, so it is an environment step: progress must not rely on it.
        for former in (0..3).filter(|&former| contains(this.awaited_owners, former as u8)) {
            if self.is_gone(state, edge, former) {
                steps.add_step(Environment, format_args!("edge {edge} finds edge {former} gone"), |next| {
                    self.audit_gone_edge(next, former);
                    self.stop_awaiting(&mut next.edges[edge], former);
                });
            }
        }
        for read in self.list_reads(from_tick).filter(|_| this.awaited_owners == 0 || this.has_suffix) {
            let has_flight = self.has(SingleFlight) && this.flights[read.key as usize].is_some();
            if !has_flight && self.find_entry(this, read).is_none() {
                steps.add_step(Protocol, format_args!("edge {edge} sends a request for {read:?}"), |next| {
                    self.audit_request(next, edge, read);
                    next.edges[edge].flights[read.key as usize] = Some(read);
                    self.send_request(&mut next.edges[edge], read);
                });
            }
        }
        for &read in this.flights.iter().flatten().filter(|_| self.has(RepeatWithNewCursor)) {
            steps.add_step(Protocol, format_args!("edge {edge} retransmits its request for {read:?}"), |next| {
                self.send_request(&mut next.edges[edge], read)
            });
        }
    }

    fn send_request(&self, this: &mut Edge, read: Read) {
        let held_versions = this.list_entries(read.key).fold(0, |set, entry| set | 1 << entry.version);
        let request = Some(Request { generation: this.generation, cursor: self.get_cursor(this), read, held_versions });
        let requests = &mut this.requests[read.key as usize];
        if requests[0] != request {
            *requests = [request, requests[0]];
        }
    }

    pub fn get_cursor(&self, this: &Edge) -> u8 {
        let highest_count = BitSet::BITS - this.received_indexes.leading_zeros();
        (if self.has(ContiguousCursor) { this.received_indexes.trailing_ones() } else { highest_count }) as u8
    }

    fn install_entry(&self, this: &mut Edge, mut entry: Entry) {
        if !self.has(KeyInEntry) {
            let get_id = |entry: &Entry| Some(self.scenario.get_key_id(entry.version)).filter(|&id| id != ABSENT_ID);
            let mut others = this.store.iter().flatten();
            if let Some(other) = others.find(|other| get_id(other).is_some() && get_id(other) == get_id(&entry)) {
                entry.version = get_key(other.version) * TICK_COUNT as u8 + entry.version % TICK_COUNT as u8;
            }
        }
        if !self.has(CurrentThrough) {
            entry.current_through = entry.current_through.max(this.get_received_tick());
        }
        let stored = this.store[entry.version as usize].get_or_insert(entry);
        stored.has_body |= entry.has_body;
        stored.current_through = stored.current_through.max(entry.current_through);
        this.flights = this.flights.map(|flight| flight.filter(|&read| self.find_entry(this, read).is_none()));
    }

    /// The read rule: an entry stays current until a delta that ends after `current_through` names its key ID.
    pub fn get_current_through(&self, this: &Edge, entry: &Entry) -> u8 {
        let (mut current_through, mut is_named) = (entry.current_through, false);
        for tick in 1..=this.get_received_tick() {
            is_named |= contains(self.scenario.get_changed_ids(tick), self.scenario.get_key_id(entry.version));
            if contains(this.delta_ends, tick) {
                if is_named && tick > current_through {
                    break;
                }
                (current_through, is_named) = (current_through.max(tick), false);
            }
        }
        current_through
    }

    pub fn find_entry(&self, this: &Edge, read: Read) -> Option<Entry> {
        let covers_read = |entry: &&Entry| {
            self.get_current_through(this, entry) >= read.tick
                && (!read.is_exact || entry.version % TICK_COUNT as u8 <= read.tick)
        };
        this.list_entries(read.key).filter(covers_read).max_by_key(|entry| entry.has_body).copied()
    }

    /// Crashed, or cut off from `observer` inside the region. A paused edge is never gone.
    pub fn is_gone(&self, state: &State, observer: usize, edge: usize) -> bool {
        self.has(GoneTimeout)
            && (state.edges[edge].fault == Some(Crash)
                || !state.is_link_up(observer, edge)
                || !state.is_link_up(edge, observer))
    }

    pub fn has(&self, mechanism: Mechanism) -> bool {
        self.removed != Some(mechanism)
    }
}
