//! The end of a revocation, which needs every node.
//!
//! A write quorum stops a password's new requests. But any one node may have a connection that is open,
//! or hold a write that has been begun, and only that node can say that it does not. Nothing here
//! gives an order or holds up a request. `docs/protocol/keys.md` has the argument.

use std::thread;
use std::time::{Duration, Instant};

use pawl_core::{CrashVector, Epoch, Incarnation, NodeId, Report, ShardId};
use pawl_plan::OperatorFolder;
use pawl_wire::Status;

use crate::caller::Caller;
use crate::fleet::{Fleet, PACE};
use crate::survey::{Contact, Survey};

/// For the nodes to answer, and for their members to serve.
const PATIENCE: Duration = Duration::from_micros(pawl_core::HEALING / 2);
/// A write that a drain waits for may take 2 s to be given up, and a sweep 2 s more to find it.
const DRAIN_PATIENCE: Duration = Duration::from_micros(pawl_core::HEALING);

pub(crate) struct Holdup {
    pub cause: Cause,
    pub nodes: Vec<NodeId>,
}

#[derive(Clone, Copy)]
pub(crate) enum Cause {
    Silent,
    NotServing,
    Undrained,
}

/// A member that serves.
#[derive(Clone, PartialEq)]
struct ServingMember {
    shard: ShardId,
    incarnation: Incarnation,
    epoch: Epoch,
}

/// Finds out whether every node has the folder's list, and so has logged the password out. If it `may_have_written`,
/// also waits until each of its writes has taken effect or never can.
pub(crate) fn conclude(
    folder: &OperatorFolder,
    may_have_written: bool,
) -> anyhow::Result<Result<(), Holdup>> {
    let mut fleet = Fleet::connect_to_confirm(&folder.dir)?;
    let check = |survey: &Survey| {
        let require = |cause, holds: &dyn Fn(&Status) -> bool| {
            let nodes = survey.roster.manifest.active_node_ids();
            none_of(cause, nodes.filter(|&node| !survey.status(node).is_ok_and(holds)))
        };
        require(Cause::Silent, &|status| {
            status.access_serial >= folder.access.serial && status.is_open()
        })?;
        if may_have_written {
            require(Cause::NotServing, &|status| serving_members(status).is_some())?;
        }
        Ok(())
    };
    fleet.wait_until(PATIENCE, |survey| check(survey).is_ok());
    let checked = check(&fleet.survey);
    Ok(checked.and_then(|()| if may_have_written { drain_twice(&fleet) } else { Ok(()) }))
}

/// Each step begins once every node has ended the one before. Any failure ends it all, so each node is asked
/// by one connection, and is one process throughout.
fn drain_twice(fleet: &Fleet) -> Result<(), Holdup> {
    let manifest = &fleet.survey.roster.manifest;
    let call = |node| (node, Caller::new(fleet.credential(), node));
    let mut callers = Vec::from_iter(manifest.active_node_ids().map(call));
    let look = |caller: &mut Caller| match caller.survey(None) {
        Contact::Answered(status) if status.manifest_serial == manifest.serial => {
            Some((serving_members(&status)?, status.process.vector))
        }
        _ => None,
    };
    let before = with_each(&mut callers, Cause::NotServing, look)?;
    let drained: CrashVector = before.iter().flat_map(|(_, vector)| vector.entries()).collect();
    for _ in 0..2 {
        with_each(&mut callers, Cause::Undrained, |caller| drain(caller, &drained))?;
    }
    // A member that has stopped serving meanwhile may have passed a record on, and then forgotten it.
    let after = with_each(&mut callers, Cause::NotServing, look)?;
    let changed =
        callers.iter().zip(before.iter().zip(&after)).filter(|(_, (was, is))| was.0 != is.0);
    none_of(Cause::NotServing, changed.map(|((node, _), _)| *node))
}

fn drain(caller: &mut Caller, drained: &CrashVector) -> Option<()> {
    let deadline = Instant::now() + DRAIN_PATIENCE;
    let (begun, _) = caller.drain(Some(drained)).ok()?;
    while Instant::now() < deadline {
        thread::sleep(PACE);
        if caller.drain(None).ok()?.1 >= begun {
            return Some(());
        }
    }
    None
}

/// Of the node's members, if they all serve.
fn serving_members(status: &Status) -> Option<Vec<ServingMember>> {
    let member = |&Report { shard, incarnation, standing, .. }: &Report| {
        let epoch = standing.serving_epoch().filter(|_| status.is_open())?;
        Some(ServingMember { shard, incarnation, epoch })
    };
    status.reports.iter().map(member).collect()
}

fn with_each<T: Send>(
    callers: &mut [(NodeId, Caller)],
    cause: Cause,
    step: impl Fn(&mut Caller) -> Option<T> + Sync,
) -> Result<Vec<T>, Holdup> {
    let outcomes = thread::scope(|scope| {
        let begun = callers.iter_mut().map(|(node, caller)| (*node, scope.spawn(|| step(caller))));
        let begun = Vec::from_iter(begun).into_iter();
        Vec::from_iter(begun.map(|(node, thread)| (node, thread.join().expect("no step panics"))))
    });
    none_of(cause, outcomes.iter().filter(|(_, it)| it.is_none()).map(|(node, _)| *node))?;
    Ok(outcomes.into_iter().filter_map(|(_, it)| it).collect())
}

fn none_of(cause: Cause, nodes: impl Iterator<Item = NodeId>) -> Result<(), Holdup> {
    let nodes = Vec::from_iter(nodes);
    if nodes.is_empty() { Ok(()) } else { Err(Holdup { cause, nodes }) }
}
