//! Finds out within half a second which nodes have fallen silent and which are busy, and whether it is
//! this node that has been cut off. What it finds steers requests and clients, and never decides an answer.
//!
//! At each beat a node probes only the next live node in a ring, so the cost does not grow with the
//! cluster. If that one is late, the node calls a roll: it and everyone it can reach probe all their
//! peers, once. So each node judges for itself, and one bad link takes nobody out of other maps.
//!
//! A node that is not well probes every peer once in each interval. That tells them all of its condition.
//! And the quickest of those round trips has met no queue but its own. With more than [`FANOUT`] peers these
//! rounds take longer, and roll calls are rarer. Otherwise the probes themselves would keep a large cluster busy.
//!
//! A peer that has owed an answer for as long as a request can wait is *lost*, whether it is silent or
//! its link has failed. A node is cut off from each shard that it cannot read without its lost peers.
//!
//! Silence is counted in beats that this node has made, so a pause of its own, however long, counts
//! as one beat against its peers.

use std::collections::{BTreeSet, VecDeque};
use std::iter::repeat_n;

use borsh::{BorshDeserialize, BorshSerialize};

use super::pressure::{Load, Pressure};
use super::{
    Advice, BEAT, BRIEF_WAIT, Condition, DEADLINE, INTERVAL, MEMORY, Micros, Room, TARGET,
};
use crate::{Membership, NodeId, ShardId};

type Beats = u64;

/// A probe that has gone unanswered for this long is reason for a roll call.
const LATE: Beats = INTERVAL / BEAT;
/// After this long, the peer is silent. With the roll call, that takes less than [`BRIEF_WAIT`].
const SILENT: Beats = (BRIEF_WAIT - INTERVAL * 3 / 2) / BEAT;
/// A peer's status is out of date once it has owed a newer one for this long.
const STALE: Beats = (2 * crate::TICK + INTERVAL) / BEAT;
/// After this long, its links are given up. A stall that is shorter must not fail a request.
const GONE: Beats = (DEADLINE - 3 * INTERVAL) / BEAT;
/// What a handshake is given on a busy machine. Peers that are lost within this time of each other
/// may have been lost to one cause.
const A_WHILE: Beats = MEMORY / BEAT;
/// A delay that has lasted this long, whatever the remedies, is the network's own.
const PATH_MEMORY: Beats = 10 * A_WHILE;
/// How many peers a node that is not well probes in an interval, or in a beat at which it has grown busier.
const FANOUT: usize = 24;
/// A smaller rise in pressure waits for the next round. It comes at most beats of a flood, when packets are scarcest.
const NEWSWORTHY: u8 = Condition::FULL / 5;

pub struct Heartbeat {
    me: NodeId,
    /// In the order of the ring, from this node on.
    peers: Vec<Peer>,
    beats: Beats,
    /// The place among the peers of the next to be told that this node has grown busier.
    next_told: usize,
    next_roll_call: Beats,
    is_roll_call_wanted: bool,
    /// Everyone outside has fallen silent at once, so they are lost without the usual wait.
    is_silenced: bool,
    /// Without its absent peers, it cannot read half of the shards, and can write none. Advice refuses
    /// nothing, so it may rest on such a guess, and need not wait until they are lost.
    is_outnumbered: bool,
    is_stranded: bool,
    is_in_touch: bool,
    /// The beat since which it has seemed to be stranded.
    worse_since: Option<Beats>,
    is_unready: bool,
    /// What it said of itself at the last beat.
    was_away: bool,
    pressure: Pressure,
    /// The most clients in this span of [`PATH_MEMORY`], and in the one before. Those that have just
    /// gone may be about to come back.
    most_clients: [u64; 2],
    room: Room,
    hot_shard: Option<ShardId>,
    /// Of the round trips since the last beat, by how little one was longer than its path's quickest.
    least_delay: Option<Micros>,
    /// When it made its last beats, newest first.
    beat_times: VecDeque<Micros>,
    /// When this process last went on after being held up. A probe from before then has not timed a queue.
    woke_at: Micros,
}

#[derive(Clone, Copy)]
struct Peer {
    id: NodeId,
    /// Whether an answer from it shows that this node's rack is not silenced.
    is_outside: bool,
    state: State,
    /// The beat since which it has been silent or down, by turns or not.
    unheard_since: Option<Beats>,
    /// When the oldest survey left that it has not answered.
    surveyed_at: Option<Beats>,
    /// How long its last one took. The next answer may take as long before any silence begins.
    last_wait: Beats,
    has_ever_answered: bool,
    /// When the last probe left that it has answered.
    echoed: Micros,
    /// What it last said of itself, and until when that stands.
    said: Probe,
    said_until: Beats,
    /// Since the last beat.
    has_grown_busier: bool,
    /// The quickest round trip in this span of [`PATH_MEMORY`], and in the one before.
    quickest: [Micros; 2],
    /// This span's only round trip was long, and may have waited for a dial or a stall. If that stood as the peer's
    /// distance, writes forwarded to it would be given up for want of time.
    needs_second_probe: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Answered,
    /// It has answered nothing since this beat.
    Asked(Beats),
    /// Its link failed before it had been silent. That takes a word from its machine, so the fault
    /// is the peer's and not the network's. A new dial has been waiting for this many beats.
    Down(Beats),
}

/// What a node sends, and what its peer sends back with its own condition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Probe {
    /// By the clock of the node that began the exchange.
    pub sent_at: Micros,
    pub condition: Condition,
    /// If the node is busy, the shard that has most of its reads.
    pub hot_shard: Option<ShardId>,
    /// Some node is late, so the receiver should probe all its own peers.
    pub calls_roll: bool,
}

/// What the node is to do at a beat.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Beat {
    pub probe: Probe,
    pub probed: Vec<NodeId>,
    pub newly_gone: Vec<NodeId>,
}

impl Heartbeat {
    /// `watched` is in rising order. A node is silenced only if no peer that `is_outside` answers.
    pub fn new(me: NodeId, watched: &[NodeId], is_outside: impl Fn(NodeId) -> bool) -> Heartbeat {
        let (before, after) = watched.split_at(watched.partition_point(|&peer| peer < me));
        let peer = |&id| Peer {
            id,
            is_outside: is_outside(id),
            state: State::Asked(A_WHILE),
            unheard_since: None,
            surveyed_at: None,
            last_wait: 0,
            has_ever_answered: false,
            echoed: 0,
            said: Probe::default(),
            said_until: 0,
            has_grown_busier: false,
            quickest: [Micros::MAX; 2],
            needs_second_probe: false,
        };
        Heartbeat {
            me,
            peers: after.iter().chain(before).map(peer).collect(),
            beats: 0,
            next_told: 0,
            next_roll_call: 0,
            is_roll_call_wanted: false,
            is_silenced: false,
            is_outnumbered: false,
            is_stranded: false,
            is_in_touch: false,
            worse_since: None,
            is_unready: false,
            was_away: false,
            pressure: Pressure::default(),

            most_clients: [0; 2],
            room: Room::default(),
            hot_shard: None,
            least_delay: None,
            beat_times: VecDeque::from([0]),
            woke_at: 0,
        }
    }

    /// Watches those of `fresh` from now on, and keeps what it knows of the peers that stay.
    pub fn change_peers(&mut self, fresh: Heartbeat) {
        let before = std::mem::replace(&mut self.peers, fresh.peers);
        for peer in &mut self.peers {
            match before.iter().find(|known| known.id == peer.id) {
                Some(&known) => *peer = Peer { is_outside: peer.is_outside, ..known },
                None => peer.state = State::Asked(self.beats + A_WHILE),
            }
        }
    }

    /// A node that is cut off finds everyone else silent, so it speaks only of itself.
    pub fn advice(&self) -> Advice {
        let of_peer = |peer: &Peer| {
            let said = peer.last_word(self.beats).condition;
            (peer.id, Condition { is_away: said.is_away || peer.is_absent(self.beats), ..said })
        };
        let peers = self.peers.iter().filter(|_| !self.seems_cut_off()).map(of_peer);
        let advice = Advice::from_iter(peers.chain([(self.me, self.condition())]));
        advice
            .with_hot_shards(self.hot_shards())
            .with_room(self.room)
            .for_a_crowd_of(self.most_clients[0].max(self.most_clients[1]))
    }

    /// The shards that have made some node busy, in order.
    pub fn hot_shards(&self) -> Vec<ShardId> {
        let of_peers = self.peers.iter().filter_map(|peer| peer.last_word(self.beats).hot_shard);
        Vec::from_iter(BTreeSet::from_iter(of_peers.chain(self.hot_shard)))
    }

    /// The peers that are silent or down.
    pub fn absent(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|peer| peer.is_absent(self.beats)).map(|peer| peer.id)
    }

    /// Each peer's quickest round trip of late, which has met the least queue. It is 0 if none was timed.
    pub fn distances(&self) -> impl Iterator<Item = (NodeId, Micros)> {
        let quickest = |peer: &Peer| peer.quickest.into_iter().filter(|&it| it < Micros::MAX).min();
        self.peers.iter().map(move |peer| (peer.id, quickest(peer).unwrap_or(0)))
    }

    /// The absent peers, and the new ones that are still being given time for their first answer.
    pub fn unreached(&self) -> impl Iterator<Item = NodeId> {
        let is_unreached = |peer: &&Peer| !peer.has_ever_answered || peer.is_absent(self.beats);
        self.peers.iter().filter(is_unreached).map(|peer| peer.id)
    }

    /// The absent peers that are no longer worth waiting for.
    pub fn lost(&self) -> impl Iterator<Item = NodeId> {
        let is_lost = |peer: &&Peer| {
            peer.unheard_since.is_some_and(|since| self.is_silenced || self.beats - since >= GONE)
        };
        self.peers.iter().filter(is_lost).map(|peer| peer.id)
    }

    /// For each shard, whether this node is cut off from it. Call it when the unreached or the lost have changed, and
    /// now and then while any peer is lost. `hears` says whether one peer, by its own word, hears another node.
    ///
    /// No node can tell a cut from the death of its peers. It cannot serve a shard that it cannot read either
    /// way. But while it can read one, its side may be all that is left, and if every node there sent its
    /// clients away, that shard would be lost to them too. So it then yields only to a peer that it still
    /// hears, and that says it can do better.
    pub fn judge_shards(
        &mut self,
        memberships: &[Membership],
        hears: impl Fn(NodeId, NodeId) -> bool,
    ) -> Vec<bool> {
        let (lost, absent) = (BTreeSet::from_iter(self.lost()), BTreeSet::from_iter(self.absent()));
        let runs = Vec::from_iter(memberships.chunk_by(PartialEq::eq));
        let count = |is_so: &dyn Fn(&Membership) -> bool| -> usize {
            runs.iter().filter(|run| is_so(&run[0])).map(|run| run.len()).sum()
        };
        let is_present = |node| !absent.contains(&node);
        self.is_outnumbered = 2 * count(&|it| !it.can_read(is_present)) >= memberships.len().max(1)
            && count(&|it| it.is_write_quorum(is_present)) == 0;
        let is_heard = |node| !lost.contains(&node);
        let is_outdone = |shard: &Membership| {
            let own = (shard.can_read(is_heard), shard.is_write_quorum(is_heard));
            let mut peers = shard.members().iter().filter(|&&it| it != self.me && is_present(it));
            peers.any(|&peer| {
                let is_heard = |node| hears(peer, node);
                (shard.can_read(is_heard), shard.is_write_quorum(is_heard)) > own
            })
        };
        // Shards that are down for everyone say nothing of where clients should go.
        let served = count(&|it| it.can_read(is_heard) || is_outdone(it));
        let is_worse = 2 * count(&is_outdone) >= served.max(1);
        // A peer's word may be from before a fault, and it may be the first to hear that one has ended.
        self.worse_since = self.worse_since.or(Some(self.beats)).filter(|_| is_worse);
        let reads_none = count(&|it| it.can_read(is_heard)) == 0;
        self.is_stranded =
            reads_none || self.worse_since.is_some_and(|since| self.beats - since >= GONE);
        let unmet = self.peers.iter().filter(|it| !it.has_ever_answered).map(|it| it.id);
        let unmet = BTreeSet::from_iter(unmet);
        let has_answered = |node| is_heard(node) && !unmet.contains(&node);
        self.is_in_touch = count(&|it| it.is_write_quorum(has_answered)) > 0;
        runs.iter().flat_map(|run| repeat_n(!run[0].can_read(is_heard), run.len())).collect()
    }

    /// Whether it can read no shard, or a peer does better in half or more of those that are served.
    pub fn is_stranded(&self) -> bool {
        self.is_stranded
    }

    /// Whether it has heard a write quorum of some shard, and has not lost them. If not, a read quorum of
    /// every shard may have had news that it has missed. A node that has just started has heard nobody.
    pub fn is_in_touch(&self) -> bool {
        self.is_in_touch
    }

    pub fn is_silenced(&self) -> bool {
        self.is_silenced
    }

    /// The node has surveyed some peers, which shows a silence as well as a probe does.
    pub fn on_survey(&mut self, is_asked: impl Fn(NodeId) -> bool) {
        let asked = self.peers.iter_mut().filter(|peer| is_asked(peer.id));
        asked.for_each(|peer| peer.on_poll(self.beats));
    }

    /// The same for one peer.
    pub fn on_poll(&mut self, to: NodeId) {
        if let Some(peer) = self.place_of(to).map(|place| &mut self.peers[place]) {
            peer.on_poll(self.beats);
        }
    }

    /// Whether a survey is on its way to the peer, or the answer on its way back.
    pub fn owes_status(&self, peer: NodeId) -> bool {
        self.status_owed_for(peer).is_some()
    }

    pub fn is_status_overdue(&self, peer: NodeId) -> bool {
        self.status_owed_for(peer).is_some_and(|beats| beats > STALE)
    }

    /// A peer has answered a survey. After a cut, the wait says nothing of the way to it.
    pub fn on_status(&mut self, from: NodeId) {
        self.on_answer(from);
        if let Some(peer) = self.place_of(from).map(|place| &mut self.peers[place]) {
            let waited = peer.surveyed_at.take().map(|at| self.beats - at);
            peer.last_wait = waited.filter(|&waited| waited < GONE).unwrap_or(0);
        }
    }

    /// Gives what to send back. A probe is not taken for an answer, since a cut may go only one way.
    pub fn on_probe(&mut self, from: NodeId, probe: Probe) -> Probe {
        self.is_roll_call_wanted |= probe.calls_roll;
        self.note(from, probe);
        self.probe(probe.sent_at, false)
    }

    /// `echo` is what the peer has sent back for a probe.
    pub fn on_echo(&mut self, from: NodeId, echo: Probe, now: Micros) {
        self.on_answer(from);
        self.notice_pause(now);
        let has_paused = echo.sent_at < self.woke_at;
        let beats = self.beat_times.iter().take_while(|&&at| at > echo.sent_at).count() as Beats;
        let Some(peer) = self.note(from, echo) else { return };
        peer.echoed = echo.sent_at;
        let took =
            if has_paused { beats.saturating_sub(1) * BEAT } else { now.abs_diff(echo.sent_at) };
        if !has_paused {
            peer.needs_second_probe |= peer.quickest[0] == Micros::MAX && took > INTERVAL;
            peer.quickest[0] = peer.quickest[0].min(took);
        }
        let delay = took.saturating_sub(peer.quickest[0].min(peer.quickest[1]));
        // Beats are too coarse to time a short queue. But on a busy machine every probe in a long one meets a pause.
        if has_paused && delay < 2 * BEAT {
            return;
        }
        self.least_delay = Some(self.least_delay.map_or(delay, |least| least.min(delay)));
    }

    pub fn on_answer(&mut self, from: NodeId) {
        if let Some(peer) = self.place_of(from).map(|place| &mut self.peers[place]) {
            (peer.state, peer.has_ever_answered) = (State::Answered, true);
            peer.unheard_since = None;
            self.is_silenced &= !peer.is_outside;
        }
    }

    pub fn on_link_failed(&mut self, to: NodeId) {
        let Some(peer) = self.place_of(to).map(|place| &mut self.peers[place]) else { return };
        peer.surveyed_at = None;
        if peer.owed(self.beats) < peer.patience() {
            (peer.state, peer.last_wait) = (State::Down(0), 0);
        }
    }

    /// For each peer that is being dialled, before each beat. Otherwise a node would never notice a
    /// cut that came while its peers were down.
    pub fn on_dialling(&mut self, to: NodeId) {
        let Some(peer) = self.place_of(to).map(|place| &mut self.peers[place]) else { return };
        peer.state = match peer.state {
            State::Down(A_WHILE) => State::Asked(self.beats - SILENT),
            State::Down(waited) => State::Down(waited + 1),
            other => other,
        };
    }

    pub fn beat(&mut self, load: Load, time: Micros) -> Beat {
        self.notice_pause(time);
        self.beats += 1;
        self.beat_times.truncate(GONE as usize);
        self.beat_times.push_front(time);
        let now = self.beats;
        let before = self.condition();
        let unechoed = self.unechoed_delay(time);
        self.pressure.beat(self.least_delay.take(), unechoed, load);
        // Clients that leave one replica of a hot shard would fall on the others, one after another.
        for peer in &mut self.peers {
            let is_fellow = load.hot_shard.is_some() && load.hot_shard == peer.said.hot_shard;
            if std::mem::take(&mut peer.has_grown_busier) && is_fellow {
                self.pressure.rise_to(peer.said.condition.busy_percent());
            }
        }
        // Once its reads are shared, the shard that made this node busy may no longer stand out.
        let is_busy = self.condition().pressure > 0;
        self.hot_shard = load.hot_shard.or(self.hot_shard).filter(|_| is_busy);
        for peer in self.peers.iter_mut().filter(|peer| peer.is_absent(now)) {
            peer.unheard_since.get_or_insert(now - peer.owed(now));
        }
        (self.is_unready, self.is_silenced) = (load.is_unready, self.judge_silenced());
        let Condition { pressure, is_away, .. } = self.condition();
        // A queue grows for as long as its news is on the way.
        let has_grown_busier = pressure.saturating_sub(before.pressure) >= NEWSWORTHY;
        let has_left_or_returned = std::mem::replace(&mut self.was_away, is_away) != is_away;
        if now.is_multiple_of(PATH_MEMORY) {
            self.peers.iter_mut().for_each(|it| it.quickest = [Micros::MAX, it.quickest[0]]);
            self.most_clients = [0, self.most_clients[0]];
        }
        self.most_clients[0] = self.most_clients[0].max(load.clients);
        self.room = load.room;

        let next = self.peers.iter().position(|peer| !peer.is_absent(now));
        let is_next_late = next.is_some_and(|next| self.peers[next].owed(now) >= LATE);
        // The pause bounds what roll calls cost under an overload.
        let is_roll_call = now >= self.next_roll_call && (is_next_late || self.is_roll_call_wanted);
        if is_roll_call {
            (self.next_roll_call, self.is_roll_call_wanted) =
                (now + self.round().max(2 * LATE), false);
        }
        let calls_roll = is_roll_call && is_next_late;
        let mut beat = Beat { probe: self.probe(time, calls_roll), ..Beat::default() };
        let is_unwell = self.is_unready || self.is_stranded || self.pressure.is_suspected();
        let (round, count, first_told) = (self.round(), self.peers.len().max(1), self.next_told);
        if has_grown_busier {
            self.next_told = (first_told + FANOUT) % count;
        }
        for (index, peer) in self.peers.iter_mut().enumerate() {
            let is_told = (index + count - first_told % count) % count < FANOUT;
            let has_news = has_left_or_returned || (has_grown_busier && is_told);
            beat.newly_gone.extend((peer.owed(now) == GONE).then_some(peer.id));
            // A busy peer probes this node too, and hears of it in the echo.
            let round = if peer.last_word(now).condition.pressure > 0 { 2 * round } else { round };
            let has_turn =
                Some(index) == next || (is_unwell && (now + index as Beats).is_multiple_of(round));
            // Probes do not wait for one another, so that a long queue is not taken for a silence.
            let has_link = !matches!(peer.state, State::Down(_)) && peer.owed(now) < GONE;
            let is_second = std::mem::take(&mut peer.needs_second_probe);
            if has_link && (has_turn || is_roll_call || has_news || is_second) {
                peer.ask(now);
                beat.probed.push(peer.id);
            }
        }
        beat
    }

    /// How long a node that is not well takes to probe all its peers.
    fn round(&self) -> Beats {
        (LATE * self.peers.len() as Beats).div_ceil(FANOUT as Beats).max(LATE)
    }

    fn status_owed_for(&self, peer: NodeId) -> Option<Beats> {
        Some(self.beats - self.peers[self.place_of(peer)?].surveyed_at?)
    }

    fn place_of(&self, id: NodeId) -> Option<usize> {
        let along_ring = |id: NodeId| id.wrapping_sub(self.me);
        self.peers.binary_search_by_key(&along_ring(id), |peer| along_ring(peer.id)).ok()
    }

    /// The least delay that the probes can show which nobody has answered yet. One has left at every beat.
    fn unechoed_delay(&self, time: Micros) -> Micros {
        let next = self.peers.iter().find(|peer| !peer.is_absent(self.beats));
        let echoed = self.peers.iter().map(|peer| peer.echoed).max();
        let (Some(next), Some(echoed)) = (next, echoed.filter(|&at| at >= self.woke_at)) else {
            return 0;
        };
        time.saturating_sub(echoed)
            .saturating_sub(BEAT)
            .saturating_sub(next.quickest[0].min(next.quickest[1]))
    }

    fn notice_pause(&mut self, now: Micros) {
        if now.abs_diff(self.beat_times[0]) > BEAT + TARGET {
            self.woke_at = now;
        }
    }

    fn seems_cut_off(&self) -> bool {
        self.is_silenced || self.is_outnumbered || self.is_stranded
    }

    fn condition(&self) -> Condition {
        Condition { is_away: self.is_unready || self.seems_cut_off(), ..self.pressure.condition() }
    }

    fn probe(&self, sent_at: Micros, calls_roll: bool) -> Probe {
        Probe { sent_at, condition: self.condition(), hot_shard: self.hot_shard, calls_roll }
    }

    fn note(&mut self, from: NodeId, said: Probe) -> Option<&mut Peer> {
        let until = self.beats + (self.round() + SILENT).max(BRIEF_WAIT / BEAT);
        let peer = self.place_of(from).map(|place| &mut self.peers[place])?;
        peer.has_grown_busier |=
            said.condition.pressure > peer.last_word(self.beats).condition.pressure;
        (peer.said, peer.said_until) = (said, until);
        Some(peer)
    }

    /// Peers that stall do so a few at a time, and are waited for. The commonest cut silences them
    /// all at once.
    fn judge_silenced(&self) -> bool {
        let outside = || self.peers.iter().filter(|peer| peer.is_outside);
        let has_just_fallen_silent =
            |peer: &&Peer| (SILENT..SILENT + A_WHILE).contains(&peer.owed(self.beats));
        outside().all(|peer| peer.is_absent(self.beats))
            && (self.is_silenced
                || 2 * outside().filter(has_just_fallen_silent).count() > outside().count())
    }
}

impl Peer {
    fn on_poll(&mut self, now: Beats) {
        self.ask(now);
        self.surveyed_at.get_or_insert(now);
    }

    fn ask(&mut self, now: Beats) {
        if self.state == State::Answered {
            self.state = State::Asked(now);
        }
    }

    /// A node that is well again says nothing more, so its last word lapses. But one that was shedding
    /// and is now late is probably stuck in its own queue, and must not get its clients back.
    fn last_word(&self, now: Beats) -> Probe {
        let is_swamped =
            self.said.condition.shed_percent() > 0 && (LATE..GONE).contains(&self.owed(now));
        if now < self.said_until || is_swamped { self.said } else { Probe::default() }
    }

    fn owed(&self, now: Beats) -> Beats {
        match self.state {
            State::Asked(at) => now.saturating_sub(at),
            State::Answered | State::Down(_) => 0,
        }
    }

    fn patience(&self) -> Beats {
        (SILENT + self.last_wait).min(GONE)
    }

    fn is_absent(&self, now: Beats) -> bool {
        matches!(self.state, State::Down(_)) || self.owed(now) >= self.patience()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HALF_A_SECOND: Beats = 500_000 / BEAT;

    /// Nodes in racks of five, that have all heard from each other.
    fn cluster(size: NodeId) -> Vec<Heartbeat> {
        let node = |me| {
            let peers = Vec::from_iter((0..size).filter(|&peer| peer != me));
            let mut node = Heartbeat::new(me, &peers, |peer| peer / 5 != me / 5);
            peers.iter().for_each(|&peer| node.on_answer(peer));
            node
        };
        (0..size).map(node).collect()
    }

    /// Returns how many probes were sent.
    fn run(nodes: &mut [Heartbeat], beats: Beats, is_open: impl Fn(NodeId, NodeId) -> bool) -> u64 {
        let mut sent = 0;
        for _ in 0..beats {
            let made = Vec::from_iter(nodes.iter_mut().map(|node| node.beat(Load::default(), 0)));
            for (from, beat) in (0..).zip(made) {
                sent += beat.probed.len() as u64;
                for to in beat.probed.into_iter().filter(|&to| is_open(from, to)) {
                    let echo = nodes[usize::from(to)].on_probe(from, beat.probe);
                    nodes[usize::from(from)].on_echo(to, echo, 0);
                }
            }
        }
        sent
    }

    fn cut_off(nodes: &[Heartbeat]) -> Vec<usize> {
        (0..nodes.len()).filter(|&node| nodes[node].is_silenced()).collect()
    }

    #[test]
    fn a_healthy_node_sends_forty_probes_a_second() {
        assert_eq!(run(&mut cluster(100), 2 * HALF_A_SECOND, |_, _| true), 100 * 40);
    }

    #[test]
    fn among_300_nodes_one_that_is_unwell_sends_few_probes_and_all_go_on_knowing() {
        let (nodes, mut sent) = (&mut cluster(300), Vec::new());
        for _ in 0..200 {
            let beat = nodes[0].beat(Load { is_unready: true, ..Load::default() }, 0);
            sent.push(beat.probed.len());
            for to in beat.probed {
                let echo = nodes[usize::from(to)].on_probe(0, beat.probe);
                nodes[0].on_echo(to, echo, 0);
            }
            for node in nodes.iter_mut().skip(1).step_by(23) {
                node.beat(Load::default(), 0).probed.into_iter().for_each(|it| node.on_answer(it));
                assert!(node.advice().of(0).is_away);
            }
        }
        assert!(sent[1..].iter().all(|&probes| probes <= 7), "{sent:?}");
    }

    #[test]
    fn among_300_nodes_all_know_of_a_silent_one_in_half_a_second() {
        let nodes = &mut cluster(300);
        run(nodes, HALF_A_SECOND, |from, to| from != 299 && to != 299);
        assert!(nodes[..299].iter().all(|node| node.absent().eq([299])));
    }

    #[test]
    fn both_sides_of_a_cut_know_in_half_a_second_and_only_the_small_one_is_cut_off() {
        for side in [7..8, 5..10] {
            let nodes = &mut cluster(20);
            for beats in [HALF_A_SECOND, 100] {
                run(nodes, beats, |from, to| side.contains(&from) == side.contains(&to));
                assert_eq!(cut_off(nodes), Vec::from_iter(side.clone().map(usize::from)));
                for (_, node) in (0..).zip(&*nodes).filter(|(id, _)| !side.contains(id)) {
                    assert!(node.absent().eq(side.clone()));
                }
            }
            nodes[7].on_answer(0);
            assert!(!nodes[7].is_silenced());
        }
    }

    #[test]
    fn a_flooded_node_sheds_before_its_echoes_come() {
        let node = &mut cluster(20).remove(0);
        let mut time = 0;
        let mut shed_after = |beats, arrivals, is_echoed: bool| {
            for _ in 0..beats {
                time += BEAT;
                let beat = node.beat(Load { arrivals, ..Load::default() }, time);
                for &peer in beat.probed.iter().filter(|_| is_echoed) {
                    node.on_echo(peer, Probe { sent_at: time, ..Probe::default() }, time);
                }
            }
            node.advice().of(0).shed_percent()
        };
        assert_eq!(shed_after(100, 50, true), 0);
        assert!(shed_after(2, 400, false) > 50);
    }

    #[test]
    fn a_node_that_is_often_held_up_sees_a_long_queue_but_takes_no_pause_for_one() {
        let is_busy = |queue_beats: usize, pause: Micros| {
            let (node, mut sent, mut time) = (&mut cluster(20).remove(0), Vec::new(), 0);
            node.on_echo(1, Probe::default(), 0);
            for beat in 0..40_usize {
                time += if beat % 3 == 0 { BEAT + pause } else { BEAT };
                if let Some(earlier) = beat.checked_sub(queue_beats) {
                    node.on_echo(1, sent[earlier], time);
                }
                sent.push(node.beat(Load::default(), time).probe);
                if queue_beats == 1 && beat % 3 != 2 {
                    node.on_echo(1, sent[beat], time);
                }
            }
            node.advice().of(0).pressure > 0
        };
        assert!(is_busy(12, 2 * TARGET));
        assert!(!is_busy(1, MEMORY));
    }

    #[test]
    fn one_slow_echo_is_not_taken_for_a_distance() {
        let node = &mut cluster(20).remove(0);
        for time in (BEAT..=2 * MEMORY).step_by(BEAT as usize) {
            let beat = node.beat(Load::default(), time);
            for peer in beat.probed {
                node.on_echo(peer, Probe { sent_at: time, ..Probe::default() }, time + 100);
            }
            if time == MEMORY {
                node.on_echo(7, Probe { sent_at: BEAT, ..Probe::default() }, time + 100);
            }
        }
        assert!(node.distances().any(|it| it == (7, 100)));
    }

    #[test]
    fn one_bad_link_concerns_only_its_ends() {
        let nodes = &mut cluster(20);
        run(nodes, 100, |from, to| (from.min(to), from.max(to)) != (3, 4));
        // Node 4 does not probe node 3, so it takes a survey to show it.
        nodes[4].on_survey(|_| true);
        run(nodes, SILENT, |from, to| (from.min(to), from.max(to)) != (3, 4));
        assert!((0..20).filter(|&node| nodes[node].absent().count() > 0).eq([3, 4]));
    }

    #[test]
    fn a_node_whose_peers_fail_in_turn_or_with_resets_is_not_silenced() {
        let nodes = &mut cluster(20);
        run(nodes, 100, |from, to| from < 10 && to < 10);
        run(nodes, 100, |from, to| from < 5 && to < 5);
        assert_eq!((nodes[0].absent().count(), nodes[0].is_silenced()), (15, false));

        let nodes = &mut cluster(20);
        (1..20).for_each(|peer| nodes[0].on_link_failed(peer));
        run(nodes, 100, |_, _| false);
        assert!(!nodes[0].is_silenced());
    }

    /// Whether node 0 is cut off from each shard, and whether its clients should leave.
    fn verdict(nodes: &mut [Heartbeat], shards: &[[NodeId; 5]]) -> (Vec<bool>, bool) {
        let shards = Vec::from_iter(shards.iter().map(|it| Membership::counted(it, 3).unwrap()));
        (nodes[0].judge_shards(&shards, |_, _| false), nodes[0].is_stranded())
    }

    #[test]
    fn a_node_is_cut_off_once_it_has_lost_its_read_quorums_however_that_came_about() {
        let with_resets =
            |nodes: &mut [Heartbeat]| (1..20).for_each(|it| nodes[0].on_link_failed(it));
        let in_turn =
            |nodes: &mut [Heartbeat]| _ = run(nodes, 100, |from, to| from < 10 && to < 10);
        let with_a_second_rack = |_: &mut [Heartbeat]| {};
        type Begin = fn(&mut [Heartbeat]);
        let cuts: [(Begin, NodeId); 3] = [(with_resets, 1), (in_turn, 5), (with_a_second_rack, 6)];
        for (begin, side) in cuts {
            let (nodes, shards) = (&mut cluster(20), [[0, 5, 6, 10, 15]]);
            let is_open = |from, to| (from < side) == (to < side);
            begin(nodes);
            nodes[0].on_survey(|_| true);
            // A stall that a request can wait out is no cut.
            run(nodes, GONE - 1, is_open);
            assert_eq!(verdict(nodes, &shards), (vec![false], false));
            run(nodes, 2, is_open);
            assert_eq!(verdict(nodes, &shards), (vec![true], true));
            [5, 6].into_iter().for_each(|peer| nodes[0].on_answer(peer));
            assert_eq!(verdict(nodes, &shards), (vec![false], false));
        }
    }

    /// Otherwise a client would turn from one node of the rack to the next, each of which calls the rest away.
    #[test]
    fn a_rack_whose_links_are_reset_says_at_once_that_it_is_away_and_blames_nobody() {
        let nodes = &mut cluster(20);
        (5..20).for_each(|peer| nodes[0].on_link_failed(peer));
        assert_eq!(verdict(nodes, &[[0, 1, 5, 10, 15]]), (vec![false], false));
        assert_eq!(nodes[0].advice(), Advice::from_iter([(0, Condition::AWAY)]));
    }

    #[test]
    fn a_node_that_can_read_any_shard_keeps_its_clients() {
        let (nodes, down, up) = (&mut cluster(20), [0, 5, 15, 16, 17], [0, 5, 10, 15, 16]);
        run(nodes, 100, |from, to| from < 15 && to < 15);
        assert_eq!(verdict(nodes, &[down, up, up]), (vec![true, false, false], false));
        assert_eq!(verdict(nodes, &[down, down, up]), (vec![true, true, false], false));
        assert!(!nodes[0].advice().of(0).is_away && nodes[0].advice().of(15).is_away);
        let shards = [(down, 3), (up, 4)].map(|(it, size)| Membership::counted(&it, size).unwrap());
        assert_eq!(nodes[0].judge_shards(&shards, |_, it| it < 15), [true, false]);
        assert!(!nodes[0].is_stranded());
    }

    #[test]
    fn a_node_yields_to_a_peer_that_reads_what_it_cannot_however_many_shards_are_down() {
        let nodes = &mut cluster(20);
        let (down, up, far) = ([0, 16, 17, 18, 19], [0, 1, 2, 5, 6], [1, 15, 17, 18, 19]);
        let shards = [down, down, down, up, far].map(|it| Membership::counted(&it, 4).unwrap());
        let verdicts = [100, GONE].map(|beats| {
            run(nodes, beats, |from, to| from < 15 && to < 15);
            nodes[0].judge_shards(&shards, |_, it| it <= 15);
            nodes[0].is_stranded()
        });
        assert_eq!(verdicts, [false, true]);
    }

    #[test]
    fn a_node_that_cannot_write_is_cut_off_only_if_a_peer_goes_on_saying_that_it_can() {
        let (nodes, shards) =
            (&mut cluster(20), [Membership::counted(&[0, 5, 10, 15, 16], 4).unwrap()]);
        let judge = |nodes: &mut [Heartbeat], beats, peers_hear_all: bool| {
            nodes[0].on_survey(|_| true);
            run(nodes, beats, |from, to| from.min(to) > 0 || from.max(to) < 15);
            assert_eq!(nodes[0].judge_shards(&shards, |_, it| it < 15 || peers_hear_all), [false]);
            nodes[0].is_stranded()
        };
        let script =
            [(100, true), (GONE - 1, true), (1, false), (100, false), (1, true), (GONE, true)];
        let verdicts = script.map(|(beats, peers_hear_all)| judge(nodes, beats, peers_hear_all));
        assert_eq!(verdicts, [false, false, false, false, false, true]);
        judge(nodes, 100, true);
        assert!(nodes[10].advice().of(0).is_away);
        assert!(!judge(nodes, 1, false));
    }

    /// Node 0 probes only its neighbour in the rack, and so hears the others only after a survey.
    #[test]
    fn a_long_round_trip_is_not_taken_for_a_silence_again_and_again() {
        let (node, round_trip) = (&mut cluster(20)[0], 400_000 / BEAT);
        let mut coming = Vec::new();
        for beat in 0..10 * A_WHILE {
            for (_, peer, is_status) in coming.extract_if(.., |&mut (at, _, _)| at == beat) {
                if is_status { node.on_status(peer) } else { node.on_answer(peer) }
            }
            let probed = node.beat(Load::default(), 0).probed;
            coming.extend(probed.into_iter().map(|peer| (beat + round_trip, peer, false)));
            if beat.is_multiple_of(HALF_A_SECOND) {
                node.on_survey(|_| true);
                coming.extend((1..20).map(|peer| (beat + round_trip, peer, true)));
            }
            assert!(
                beat < 2 * A_WHILE || (node.absent().count(), node.is_silenced()) == (0, false)
            );
        }
        (0..2 * HALF_A_SECOND).for_each(|_| _ = node.beat(Load::default(), 0));
        assert!(node.is_silenced());
    }

    #[test]
    fn a_node_that_starts_gives_its_peers_a_second() {
        let nodes = &mut [Heartbeat::new(0, &[1, 2], |_| true)];
        run(nodes, 2 * HALF_A_SECOND, |_, _| false);
        assert_eq!(nodes[0].absent().count(), 0);
        run(nodes, HALF_A_SECOND, |_, _| false);
        assert!(nodes[0].is_silenced());
    }
}
