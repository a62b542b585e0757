//! How a new incarnation voids its predecessors' store replies, before it reads from any witness.
//!
//! There is no trusted counter, so it *learns* from witnesses the highest generation reserved for
//! its seat, *reserves* the next on a write quorum, and only then *announces* it to a write quorum.
//! Without the reservation, one that died half-way could leave behind a generation above its
//! successor's, whose replies would then never count.
//!
//! Recovering replicas are part of these quorums, or three that restart together would wait for
//! each other. They have no generation yet, so crash vectors cannot guard their replies. Instead a
//! step is repeated until a write quorum has answered twice as the same incarnations. They then all
//! held it at one instant, and any replica that starts later learns it from its witnesses.

use super::Context;
use crate::quorum::Voters;
use crate::time::is_due;
use crate::{
    Echo, Epoch, Generation, Incarnation, Message, Micros, NodeId, RoundId, Settings, Vectors,
};

const RETRY: Micros = 50_000;

#[derive(Clone, Default, Hash)]
pub(super) struct Announcement {
    pub vectors: Vectors,
    step: Step,
    generation: Generation,
    /// The round in flight, and when to send it again.
    round: Option<(RoundId, Micros)>,
    /// Who had answered this step before the round began.
    earlier: Vec<(NodeId, Incarnation)>,
    replies: Vec<(NodeId, Incarnation)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Step {
    #[default]
    Learn,
    Reserve,
    Announce,
    Done,
}

impl Announcement {
    pub fn on_echo(&mut self, from: NodeId, round: RoundId, echo: &Echo) {
        if self.round.is_none_or(|(awaited, _)| awaited != round) {
            return;
        }
        self.vectors.merge(&echo.vectors);
        // A recovering replica may have forgotten, so there is nothing to learn from its silence.
        if echo.is_serving || self.step != Step::Learn {
            self.replies.push((from, echo.incarnation));
            self.replies.sort_unstable();
            self.replies.dedup();
        }
    }

    /// Returns this incarnation's generation once a write quorum knows of it.
    pub fn poll(
        &mut self,
        epoch: Epoch,
        settings: &Settings,
        context: &mut Context,
    ) -> Option<Generation> {
        self.advance(settings.seat(context.shard, context.node)?, settings);
        if self.step == Step::Done {
            return Some(self.generation);
        }
        let round = match self.round {
            Some((_, deadline)) if !is_due(deadline, RETRY, context.now) => return None,
            Some((round, _)) => round,
            None => context.unique.draw(),
        };
        self.round = Some((round, context.now.saturating_add(RETRY)));
        let shard = context.shard;
        for &peer in settings.replicas(shard).iter().filter(|&&peer| peer != context.node) {
            let vectors = Box::new(self.vectors);
            context.out.send(peer, Message::Announce { round, shard, epoch, vectors });
        }
        None
    }

    fn advance(&mut self, seat: usize, settings: &Settings) {
        // This replica is itself one of the write quorum.
        let others = settings.quorums.write() - 1;
        let needed = if self.step == Step::Learn { settings.quorums.witnesses() } else { others };
        if count_nodes(self.replies.iter()) < needed {
            return;
        }
        let replies = std::mem::take(&mut self.replies);
        let twice = count_nodes(replies.iter().filter(|reply| self.earlier.contains(reply)));
        self.round = None;
        self.step = match self.step {
            Step::Learn => {
                self.generation = self.vectors.reserved.get(seat) + 1;
                self.vectors.reserved.raise(seat, self.generation);
                Step::Reserve
            }
            _ if twice < others => {
                self.earlier.retain(|(node, _)| replies.iter().all(|(other, _)| other != node));
                return self.earlier.extend(replies);
            }
            Step::Reserve => {
                self.vectors.announced.raise(seat, self.generation);
                Step::Announce
            }
            Step::Announce | Step::Done => Step::Done,
        };
        self.earlier.clear();
    }
}

fn count_nodes<'a>(replies: impl Iterator<Item = &'a (NodeId, Incarnation)>) -> usize {
    let mut voters = Voters::default();
    replies.for_each(|&(node, _)| voters.insert(node));
    voters.count()
}
