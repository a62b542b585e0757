//! What a write makes of the replies to its query.

use super::Writing;
use crate::coordinator::batch::{Each, Effect, Plan};
use crate::coordinator::query::{Query, Seen, holds_a_reservation};
use crate::coordinator::round::Context;
use crate::flow::timing::INTERVAL;
use crate::{Command, Descent, Failure, Found, Membership, Outcome, Parent, Proposal, Record};

/// What the replies to a query call for.
pub(super) enum Step {
    Wait,
    Answer(Each<Outcome>),
    Fail(Failure),
    /// Query again under a higher limit, which may first have to be made complete.
    RaiseLimit,
    /// Query again with a higher proposal, for this version.
    Propose(u64),
    /// The same for a blind write, which stays one.
    Reserve,
    Pause,
    /// Finish the newest record as it is.
    Help(Record, Each<Outcome>),
    Store(Record, Parent, Effect),
}

impl Writing {
    pub(super) fn decide(&self, query: &Query, context: &Context) -> Step {
        let (membership, seen) = (context.membership, &query.seen);
        if self.epoch.is_some_and(|epoch| epoch != seen.epoch) {
            return Step::Fail(Failure::NoQuorum);
        } else if seen.final_descent == Descent::Apart {
            let resolved = || Step::Answer([Outcome::Resolved(None)].into());
            return if self.batch.is_an_inquiry() { resolved() } else { Step::Pause };
        } else if seen.is_overtaken && self.version == 0 && self.batch.is_blind() {
            // If nobody saw it, it can be ordered just before the first version.
            return Step::Answer(self.attempts[0].1.outcomes.clone());
        } else if let Ok(Some(outcomes)) = self.attempt_in(seen.final_descent) {
            return Step::Answer(outcomes);
        } else if !membership.is_read_quorum(|node| seen.told.contains(node)) {
            // This node's own replica answers at once, so a quiet spell costs only the limit's two rounds.
            let is_ahead = seen.is_over_limit
                && seen.newest.version < self.version.max(self.reserves().into());
            return if is_ahead {
                Step::RaiseLimit
            } else {
                self.if_in_doubt(seen.is_overtaken, query, context)
            };
        } else if self.watches_until.is_some() {
            return Step::Propose(self.version);
        }
        let refusals = self.batch.refusals(seen);
        if self.epoch.is_none() && refusals.iter().all(Option::is_some) {
            return Step::Answer(refusals.into_iter().flatten().collect());
        }
        let plan = match self.attempt_in(seen.descent).or_else(|()| self.attempt_by_value(seen)) {
            Ok(Some(outcomes)) => {
                let effect = Effect { outcomes, shown: Each::new() };
                seen.found.contents().map(|contents| Plan { contents, authorship: None, effect })
            }
            Ok(None) => self.batch.apply(seen, refusals),
            Err(()) => {
                let is_final = seen.is_settled || seen.descent == Descent::Overwritten;
                return self
                    .lack_of_promises(seen)
                    .unwrap_or(self.if_in_doubt(is_final, query, context));
            }
        };
        let Some(Plan { contents, authorship, effect }) = plan else {
            return self.without_contents(seen, membership);
        };

        // An attempt above the newest record could still take effect, so it must be buried under another.
        let is_outranked =
            |(attempt, _): &(Proposal, _)| attempt.tag(seen.epoch, self.version) <= seen.newest;
        // So must a write that was given up before this one began, whose store may still be on its way. Otherwise a
        // `SET NX` could take a lock after the `DELIFEQ` that found nothing to release.
        let must_bury = self.reserved.is_some_and(|it| !seen.buries(it))
            && effect.outcomes.iter().any(tells_of_contents);
        let needs_no_record =
            authorship.is_none() && !must_bury && self.attempts.iter().all(is_outranked);
        if needs_no_record && seen.is_settled {
            return Step::Answer(effect.outcomes);
        }
        let newest = seen.found.record();
        let step = match (self.choose_proposal(contents.version, query, context), newest) {
            (Ok((proposal, parent)), _) if !(needs_no_record && parent == Parent::None) => {
                let tag = proposal.tag(seen.epoch, contents.version);
                let authorship = authorship.or(newest.map(Record::authorship)).unwrap_or_default();
                let record = contents.to_record(&self.key, tag, authorship);
                let parent = if needs_no_record { parent.repeated() } else { parent };
                Step::Store(record, parent, effect)
            }
            // The client may act on the answer, so the record that it rests on must be complete.
            (_, Some(record)) if needs_no_record && self.epoch.is_none() => {
                Step::Help(record.clone(), effect.outcomes)
            }
            (choice, _) => return choice.err().unwrap_or(Step::Wait),
        };
        once_members_are_ready(step, authorship.is_some(), query, membership)
    }

    /// For when the answer depends on a record that no reply has brought.
    fn without_contents(&self, seen: &Seen, membership: &Membership) -> Step {
        match seen.found {
            Found::Record(_) if seen.is_lost(membership) => Step::Fail(Failure::Lost),
            // It had met a higher version, which these replicas lack.
            Found::Withheld { .. } if self.attempts.is_empty() => {
                Step::Propose(seen.newest.version)
            }
            _ => Step::Wait,
        }
    }

    /// For when the replies do not show what has become of its attempts. That is not final while the record
    /// that hides them is still on its way to the members.
    fn if_in_doubt(&self, is_final: bool, query: &Query, context: &Context) -> Step {
        match (!self.attempts.is_empty(), is_final) {
            (true, true) if query.has_heard_all(context.membership) => {
                Step::Fail(Failure::Uncertain)
            }
            (true, false) if query.has_heard_those_present(context) => Step::Pause,
            _ => Step::Wait,
        }
    }

    /// The outcomes of the earlier attempt that a record of this descent shows, if it shows one. An error if there is
    /// no telling. A versioned write knows itself by its value.
    fn attempt_in(&self, descent: Descent) -> Result<Option<Each<Outcome>>, ()> {
        let attempt = match descent {
            _ if self.version > 0 || self.attempts.is_empty() => None,
            Descent::Apart => None,
            Descent::From(proposal) => self.attempts.iter().find(|it| it.0 == proposal),
            // If nobody saw it, it can be ordered just before that blind write.
            Descent::Overwritten if self.batch.is_blind() => self.attempts.first(),
            Descent::Overwritten | Descent::Unknown => return Err(()),
        };
        Ok(attempt.map(|(_, effect)| effect.outcomes.clone()))
    }

    /// For when the replicas have forgotten where the newest record came from, as they do within seconds. If that holds
    /// what an inquiry's plain `SET` would write, it makes no difference: the `SET` can be ordered just after it.
    fn attempt_by_value(&self, seen: &Seen) -> Result<Option<Each<Outcome>>, ()> {
        let attempt = self.attempts.first().filter(|_| self.batch.is_an_inquiry()).ok_or(())?;
        let (write, record) = self.batch.writes().next().zip(seen.found.record()).ok_or(())?;
        let would_change_nothing = write.is_blind()
            && write.command == Command::Put(seen.found.contents().ok_or(())?.value)
            && write.authorship.password == record.authorship().password;
        would_change_nothing.then(|| Some(attempt.1.outcomes.clone())).ok_or(())
    }

    /// What a record of this version may be stored under now, or else what must come first.
    #[expect(clippy::result_large_err, reason = "its caller returns a step either way")]
    fn choose_proposal(
        &self,
        version: u64,
        query @ Query { seen, .. }: &Query,
        context: &Context,
    ) -> Result<(Proposal, Parent), Step> {
        if !self.is_a_change && (seen.has_changes() || !can_bid_blind(context)) {
            return Err(Step::Propose(version));
        }
        let Some(proposal) = self.proposal else { return Err(Step::Propose(version)) };
        let tag = proposal.tag(seen.epoch, version);
        if version != self.version {
            Err(if self.attempts.is_empty() { Step::Propose(version) } else { Step::Wait })
        } else if !self.is_a_change && (seen.is_outbid || Some(tag) <= self.floor) {
            Err(Step::Reserve)
        } else if let Some(step) = self.lack_of_promises(seen) {
            Err(step)
        } else if self.is_a_change && (tag <= seen.newest || Some(tag) <= self.floor) {
            Err(Step::Propose(version))
        } else if self.reserves()
            && !holds_a_reservation(context.membership, |it| seen.told.contains(it))
        {
            // Replicas that a version has reached tell an attempt nothing, so waiting may be in vain.
            Err(self.if_in_doubt(false, query, context))
        } else if self.is_a_change {
            Ok((proposal, Parent::Record(Proposal::of(seen.newest, seen.epoch))))
        } else {
            Ok((proposal, Parent::None))
        }
    }

    /// A change that is under way is left to finish.
    fn lack_of_promises(&self, seen: &Seen) -> Option<Step> {
        match (seen.is_outbid, seen.has_a_change_under_way()) {
            (true, true) => Some(Step::Pause),
            (true, false) => Some(Step::Propose(self.version)),
            (false, _) => seen.is_over_limit.then_some(Step::RaiseLimit),
        }
    }
}

/// Whether a write's client may conclude from this what the register held.
fn tells_of_contents(outcome: &Outcome) -> bool {
    matches!(
        outcome,
        Outcome::Written { .. }
            | Outcome::Changed { .. }
            | Outcome::Failed(Failure::WrongType | Failure::HashTooLarge)
    )
}

/// A restart or a move puts the minimum ahead of the clock. A blind write would then land above the changes that
/// it races, and hide from them what had become of their attempts.
pub(super) fn can_bid_blind(context: &Context) -> bool {
    context.minimum(0) <= context.now.saturating_sub(INTERVAL)
}

/// Nothing is stored until a write quorum seems to be up, so that an outage gives a clean refusal and not an
/// uncertain write. A record that holds no write only buries others, and may use the margin above a quota.
fn once_members_are_ready(
    step: Step,
    has_written: bool,
    query: &Query,
    membership: &Membership,
) -> Step {
    let held_bytes = query.seen.found.record().map(Record::size_bytes);
    let grows =
        has_written && matches!(&step, Step::Store(it, ..) if Some(it.size_bytes()) > held_bytes);
    let has_room = |node| !(grows && query.seen.without_room.contains(node));
    if !membership.is_write_quorum(has_room) {
        Step::Fail(Failure::OutOfMemory)
    } else if membership.is_write_quorum(|node| query.is_up(node, membership) && has_room(node)) {
        step
    } else {
        Step::Wait
    }
}
