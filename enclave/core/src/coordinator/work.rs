//! The kinds of work that a coordinator's task can be.

use super::finish::Finish;
use super::follow::Following;
use super::list::List;
use super::read::Read;
use super::round::{Context, Reply};
use super::write::Writing;
use crate::{Failure, Key, Membership, Operation, Outcome, RoundId, Write};

#[derive(Clone, Hash)]
#[expect(clippy::large_enum_variant, reason = "nearly all are reads, which then allocate nothing")]
#[repr(u8)]
pub(super) enum Work {
    Read(Read),
    Write(Box<Writing>),
    List(Box<List>),
    Follow(Box<Following>),
    Abandoned(Box<Writing>),
    /// A read or a write of a key that has enough rounds under way, and the writes that have joined it. It
    /// has asked nobody anything.
    Held(Operation, Vec<Write>),
}

impl Work {
    pub fn begin(operation: Operation, riders: Vec<Write>, context: &mut Context) -> Work {
        match operation {
            Operation::Read { key } | Operation::Inspect { key } => {
                Work::Read(Read::begin(key, context))
            }
            Operation::List { bucket } => Work::List(Box::new(List::begin(bucket, context))),
            Operation::Follow(follow) => Work::Follow(Box::new(Following::begin(*follow, context))),
            Operation::Write(write) => {
                Work::Write(Box::new(Writing::begin(write, riders, context)))
            }
        }
    }

    pub fn awaits(&self, round: RoundId) -> bool {
        match self {
            Work::Read(read) => read.awaits(round),
            Work::Write(write) | Work::Abandoned(write) => write.awaits(round),
            Work::List(list) => list.awaits(round),
            Work::Follow(follow) => follow.awaits(round),
            Work::Held(..) => false,
        }
    }

    pub fn on_reply(&mut self, reply: Reply, context: &mut Context) -> Option<Outcome> {
        match self {
            Work::Read(read) => read.on_reply(reply, context),
            Work::Write(write) | Work::Abandoned(write) => write.on_reply(reply, context),
            Work::List(list) => list.on_reply(reply, context),
            Work::Follow(follow) => follow.on_reply(reply, context),
            Work::Held(..) => None,
        }
    }

    pub fn retry(&mut self, context: &mut Context) {
        match self {
            Work::Read(read) => read.retry(context),
            Work::Write(write) | Work::Abandoned(write) => write.retry(context),
            Work::List(list) => list.retry(context),
            Work::Follow(follow) => follow.retry(context),
            Work::Held(..) => {}
        }
    }

    pub fn begin_again(&mut self, context: &mut Context) {
        match self {
            Work::Read(read) => read.begin_again(context),
            Work::Write(write) | Work::Abandoned(write) => write.begin_again(context),
            Work::List(list) => list.begin_again(context),
            Work::Follow(follow) => follow.begin_again(context),
            Work::Held(..) => {}
        }
    }

    pub fn into_finish(self) -> Option<Finish> {
        match self {
            Work::Read(read) => read.into_finish(),
            Work::Write(write) | Work::Abandoned(write) => write.into_finish(),
            Work::List(_) | Work::Follow(_) | Work::Held(..) => None,
        }
    }

    /// Whether the members that may yet answer are enough to go on.
    pub fn could_succeed(&self, context: &Context) -> bool {
        let may_answer = |node| context.may_answer(node);
        match self {
            Work::Read(read) if !read.is_finishing() => context.membership.can_read(may_answer),
            Work::Read(read) if read.has_others_to_hear(context) => true,
            Work::List(_) | Work::Follow(_) => context.membership.is_read_quorum(may_answer),
            // A refusal is clean only if it reaches the client in time. Once the write has stored
            // something, it is better to wait for the disks.
            Work::Write(write) if self.is_querying() && !write.may_take_effect() => {
                context.membership.is_write_quorum(|node| {
                    context.shared.choice.may_store(context.shard, node, context.now)
                        && !write.lacks_room_at(node)
                })
            }
            // A link that has failed may be back in time, and no read waits for it meanwhile.
            Work::Write(write) if write.may_take_effect() && !write.may_hold_up_reads() => true,
            _ => context.membership.is_write_quorum(may_answer),
        }
    }

    pub fn writing(&self) -> Option<&Writing> {
        match self {
            Work::Write(write) | Work::Abandoned(write) => Some(write),
            _ => None,
        }
    }

    /// Plain ones are in the order in which they came.
    pub fn writes(&self) -> impl Iterator<Item = &Write> {
        let (begun, first, riders) = match self {
            Work::Write(writing) => (Some(writing), None, &[][..]),
            Work::Held(Operation::Write(first), riders) => (None, Some(first), &riders[..]),
            _ => (None, None, &[][..]),
        };
        begun.into_iter().flat_map(|it| it.writes()).chain(first).chain(riders)
    }

    pub fn is_write(&self) -> bool {
        matches!(self, Work::Write(_)) || matches!(self, Work::Held(held, _) if held.is_write())
    }

    /// Whether it is a write that has yet to be given its tag.
    pub fn is_querying(&self) -> bool {
        matches!(self, Work::Write(write) if !write.is_finishing())
    }

    /// Whether it is a write that would have gone ahead, but for the quotas of some that answered.
    pub fn lacks_only_room(&self, membership: &Membership) -> bool {
        matches!(self, Work::Write(write) if write.lacks_only_room(membership))
    }

    /// The register of a client's read or write.
    pub fn key(&self) -> Option<Key> {
        match self {
            Work::Read(read) => Some(read.key().clone()),
            Work::Write(write) => Some(write.key().clone()),
            Work::Held(operation, _) => operation.key().cloned(),
            Work::List(_) | Work::Follow(_) | Work::Abandoned(_) => None,
        }
    }

    pub fn is_an_inquiry(&self) -> bool {
        self.writes().any(|it| !it.attempts().is_empty())
    }

    pub fn may_take_effect(&self) -> bool {
        matches!(self, Work::Write(write) if write.may_take_effect())
    }

    /// The outcome of the request that came at this place, now that the work has had this `end`.
    pub fn outcome_of(&self, place: usize, end: Outcome) -> Outcome {
        if let Work::Write(write) = self { write.outcome_of(place, &end) } else { end }
    }

    pub fn failure(&self, cause: Failure) -> Outcome {
        Outcome::Failed(if self.may_take_effect() { Failure::Uncertain } else { cause })
    }
}
