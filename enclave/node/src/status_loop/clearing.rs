//! A clearing, in which a node waits out all that it has in hand, so that the operator can tell when no
//! write of a revoked password is left.
//!
//! Each event loop waits until its links have brought what was on its way, and then until its tasks have
//! ended. The node then waits until the records that it holds unsettled have been settled, which the
//! sweep for abandoned writes sees to. No request waits for any of this. `docs/protocol.md` has the argument.

use std::sync::atomic::Ordering::SeqCst;

use pawl_core::{Record, Replica, ShardId};
use pawl_wire::Frame;

use crate::state::{Mailbox, Node};

#[derive(Default)]
pub(super) struct Clearing {
    /// `None` until every loop has done its part.
    unsettled: Option<Vec<(ShardId, Vec<Record>)>>,
    ended: u64,
}

impl Clearing {
    /// It goes on only when it is asked, so one that the operator has given up costs nothing.
    pub fn answer(&mut self, node: &Node, begins: bool) -> Frame {
        if begins {
            node.clearings.fetch_add(1, SeqCst);
            self.unsettled = None;
        }
        let begun = node.clearings();
        if node.mailboxes().any(|mailbox| mailbox.cleared.load(SeqCst) < begun) {
            node.mailboxes().for_each(Mailbox::wake);
        } else if self.ended < begun && self.is_settled(node) {
            self.ended = begun;
        }
        Frame::Cleared { begun, ended: self.ended }
    }

    fn is_settled(&mut self, node: &Node) -> bool {
        let unsettled = self.unsettled.get_or_insert_with(|| {
            let of_shard = |shard| Some((shard, node.shards.with(shard, Replica::unsettled)?));
            node.shards.held().into_iter().filter_map(of_shard).collect()
        });
        unsettled.retain_mut(|(shard, records)| {
            node.shards.with(*shard, |replica| records.retain(|it| !replica.has_settled(it)));
            !records.is_empty()
        });
        unsettled.is_empty()
    }
}
