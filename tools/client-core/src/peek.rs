//! A read by the client itself: peek at a read quorum of replicas, and apply the read rule.

use pawl_core::{
    Ask, BRIEF_WAIT, DEADLINE, INTERVAL, Key, Micros, NodeId, Peeked, Period, Readings, SLOW_ROUND,
    Verdict, Voters,
};

use super::{Context, Hedged};

#[derive(Clone)]
pub(super) struct Peek {
    key: Key,
    /// False if the floor alone is wanted.
    needs_value: bool,
    pub readings: Readings,
    latest: Period,
    asked: Voters,
    /// Those that owe a reply, and have not been hedged.
    awaited: Voters,
    began_at: Micros,
    /// When the last of those was asked.
    asked_at: Micros,
    /// Those that owed a reply for too long. It still counts if it comes.
    late: Voters,
    asked_for_value: Voters,
    /// Those that will follow up.
    settling: Voters,
    /// A follow-up has been late, and other replicas have been asked in its place.
    has_looked_further: bool,
    /// When [`Peek::on_timeout`] is due. `None` once it is no use waiting for the replicas.
    pub due_at: Option<Micros>,
}

impl Peek {
    pub fn for_a_read(key: Key, context: &mut Context) -> Peek {
        let mut peek = Peek { needs_value: true, ..Peek::new(key, context.now) };
        for node in context.nodes.first_quorum(context.membership, context.now) {
            peek.ask(node, context);
        }
        peek
    }

    /// It asks `coordinator` even if others would be better, to learn whether that is alive.
    pub fn before_a_write(key: Key, coordinator: Option<NodeId>, context: &mut Context) -> Peek {
        let mut peek = Peek::new(key, context.now);
        if let Some(node) = coordinator.filter(|&node| context.membership.is_replica(node)) {
            peek.ask(node, context);
        }
        peek.advance(context);
        peek
    }

    fn new(key: Key, began_at: Micros) -> Peek {
        Peek {
            key,
            needs_value: false,
            readings: Readings::default(),
            latest: Period::default(),
            asked: Voters::default(),
            awaited: Voters::default(),
            began_at,
            asked_at: 0,
            late: Voters::default(),
            asked_for_value: Voters::default(),
            settling: Voters::default(),
            has_looked_further: false,
            due_at: None,
        }
    }

    /// The floor was not enough after all.
    pub fn need_value(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.needs_value, true) {
            self.advance(context);
        }
    }

    /// Of the replies that count.
    pub fn period(&self) -> Period {
        self.latest
    }

    pub fn awaits(&self, node: NodeId) -> bool {
        self.awaited.contains(node) || self.settling.contains(node)
    }

    /// `peeked` is `None` if the node has refused, or its connection has failed.
    pub fn on_reply(&mut self, from: NodeId, peeked: Option<Peeked>, context: &mut Context) {
        for set in [&mut self.awaited, &mut self.late, &mut self.settling] {
            set.remove(from);
        }
        let peeked = peeked.filter(|it| it.membership == context.membership.number());
        if let Some(Peeked { epoch, mut reading, is_settling, .. }) = peeked {
            reading.settled.take_if(|record| record.is_bare());
            if is_settling {
                self.settling.insert(from);
            }
            self.readings.hear(from, epoch.epoch, reading);
            self.latest.advance_to(epoch);
        }
        // This reply may show that the network has recovered.
        if let Some(late_at) = self.late_at(context) {
            self.due_at = self.due_at.map(|due_at| due_at.min(late_at.max(context.now)));
        }
        self.advance(context);
        // Or its advice may show that the wait is in vain. A quiet client hears nothing between its requests.
        self.due_at
            .take_if(|_| context.nodes.is_quorum_out_of_reach(context.membership, context.now));
    }

    /// A quorum is of one membership, and of its members' latest lives. So news of either voids the
    /// replies in hand. Those still to come are judged by that news.
    pub fn begin_again(&mut self, context: &mut Context) {
        (self.readings, self.latest, self.settling) = Default::default();
        for node in self.asked.clone().iter() {
            if !(self.awaited.contains(node) || self.late.contains(node)) {
                self.asked.remove(node);
                self.asked_for_value.remove(node);
            }
        }
        self.advance(context);
    }

    pub fn on_timeout(&mut self, context: &mut Context) {
        let halfway = self.began_at.saturating_add(DEADLINE / 2);
        if self.awaited.is_empty() && self.has_looked_further {
            let settling = std::mem::take(&mut self.settling);
            // One relay will finish the write for every reader. More would only slow it down.
            if context.relayed.contains(&self.key) {
                settling.iter().for_each(|node| self.ask(node, context));
            }
        } else if self.awaited.is_empty() {
            // Another quorum may have a lower floor, or have seen the write end by now. Asking it
            // costs less than a relay would, and spares the one node that gets a shard's relays.
            self.has_looked_further = true;
            self.recruit(&self.settling.clone(), context);
        } else if let Some(late_at) = self.late_at(context).filter(|&at| at > context.now) {
            self.due_at = Some(late_at);
            return;
        } else if !self.may_be_the_network(context)
            && !self.is_best_left_waiting(context)
            && (context.nodes.peers.is_left_behind(self.began_at)
                || context.may_hedge(Hedged::Peek, &self.awaited))
        {
            std::mem::take(&mut self.awaited).iter().for_each(|node| self.late.insert(node));
            if context.now >= halfway {
                // There is no time left to try them in turn.
                for &node in context.membership.replicas() {
                    if !self.asked.contains(node) && context.nodes.is_connected(node) {
                        self.ask(node, context);
                    }
                }
            }
        } else {
            // A client that only waits hears nothing. A reply to a peek that leaves from this time on
            // makes the hedges of all its requests free. Any sooner, it would add to a crowd's stall.
            if context.now >= halfway && context.nodes.is_out_of_touch(context.now) {
                self.sound_another(context);
            }
            let longest = halfway.saturating_sub(context.now).max(INTERVAL);
            let wait = longest_patience(&self.awaited, context).map(|it| longest.min(2 * it));
            self.due_at = wait.map(|wait| context.now.saturating_add(wait));
            return;
        }
        self.advance(context);
    }

    fn sound_another(&self, context: &mut Context) {
        let is_free = |&node: &NodeId| !context.nodes.peers.owes_a_reply(node);
        let others = context.membership.replicas().iter().copied().filter(is_free);
        let is_doubtful =
            |node| self.awaited.iter().any(|it| context.membership.share_a_rack(it, node));
        if let Some(&node) = context.nodes.rank(others, is_doubtful, context.now).first() {
            context.sound(node);
        }
    }

    fn late_at(&self, context: &Context) -> Option<Micros> {
        Some(self.asked_at.saturating_add(longest_patience(&self.awaited, context)?))
    }

    /// No node has done better than those that are late. They may all be dead, so this holds a
    /// hedge back only for a time. That grows with the crowd, since the quieter its clients are, the more of
    /// them meet a flood with no advice and a full budget of hedges.
    fn may_be_the_network(&self, context: &Context) -> bool {
        let longest = (context.nodes.dial_window / 32).clamp(BRIEF_WAIT / 2, DEADLINE / 2);
        !context.nodes.peers.is_overtaken(self.asked_at)
            && context.now.abs_diff(self.asked_at) < longest
    }

    /// When a rack is down, one replica may be in every quorum, and so be slow. A relay would then
    /// load the same few nodes several times over, so it is kept for when that replica is silent.
    fn is_best_left_waiting(&self, context: &Context) -> bool {
        let Context { membership, nodes, now, .. } = context;
        let could_stand_in = |node| {
            self.readings.includes(node)
                || (!self.asked.contains(node)
                    && membership.is_replica(node)
                    && nodes.is_promising(node, *now))
        };
        let is_alive = |node| self.awaited.contains(node) && !nodes.peers.is_silent(node, *now);
        !membership.is_read_quorum(could_stand_in)
            && membership.is_read_quorum(|node| could_stand_in(node) || is_alive(node))
            && self.awaited.iter().all(is_alive)
    }

    /// Asks whoever else is needed, and sets the time to wait.
    fn advance(&mut self, context: &mut Context) {
        match self.readings.verdict(context.membership) {
            Verdict::Current(_) => return,
            Verdict::TooFew => self.recruit(&Voters::default(), context),
            _ if !(self.needs_value && self.awaited.is_empty()) => {}
            _ if !self.settling.is_empty() => {
                // A follow-up waits for a write's last round, which may be to a notary on another site.
                let wait = longest_patience(&self.settling, context).unwrap_or(0).max(SLOW_ROUND);
                self.due_at = Some(context.now.saturating_add(wait));
                return;
            }
            // The replica that sent the value was behind one that sent only the tag.
            _ => {
                let replicas = context.membership.replicas().iter().copied();
                let mut others = replicas.filter(|&node| !self.asked_for_value.contains(node));
                let is_up = |node| self.readings.includes(node) && context.nodes.is_connected(node);
                others.find(|&node| is_up(node)).into_iter().for_each(|it| self.ask(it, context));
            }
        }
        self.due_at.take_if(|_| self.awaited.is_empty());
    }

    /// Asks enough replicas for a quorum that has none of `without`. Nodes in one rack fail
    /// together, so a hedge goes to another rack if it can.
    fn recruit(&mut self, without: &Voters, context: &mut Context) {
        let membership = context.membership;
        let is_hopeful = |node| {
            !without.contains(node) && (self.awaited.contains(node) || self.readings.includes(node))
        };
        if membership.is_read_quorum(is_hopeful) {
            return;
        }
        let unasked = membership.replicas().iter().copied().filter(|&it| !self.asked.contains(it));
        let is_doubtful = |node| self.late.iter().any(|late| membership.share_a_rack(late, node));
        let ranked = context.nodes.rank(unasked, is_doubtful, context.now);
        for node in membership.complete_read_quorum(is_hopeful, &ranked).unwrap_or_default() {
            self.ask(node, context);
        }
    }

    /// One copy of a large value is enough, so it is asked for only if none is on its way.
    fn ask(&mut self, node: NodeId, context: &mut Context) {
        let is_coming = self.asked_for_value.iter().any(|other| self.awaited.contains(other));
        let wants_value = self.needs_value && !is_coming;
        if wants_value {
            self.asked_for_value.insert(node);
        }
        self.asked.insert(node);
        self.awaited.insert(node);
        self.asked_at = context.now;
        context.nodes.on_peek(node, context.id, context.now);
        self.due_at = self.late_at(context);
        context.call(node, Ask::Peek { key: self.key.clone(), wants_value });
    }
}

fn longest_patience(nodes: &Voters, context: &Context) -> Option<Micros> {
    nodes.iter().map(|node| context.nodes.peers.patience(node)).max()
}
