//! Reads through a node with a replica, whose partner may answer by its digest alone.

use pawl_sim::script::Round::{Confirm, Store};
use pawl_sim::script::*;

use crate::{WRITTEN, value};

#[test]
fn a_partner_with_another_digest_looks_the_register_up() {
    let mut shard = Script::serving(5, 4);
    assert_eq!(shard.write(0, "new", &[B, C, D, E]), WRITTEN);

    assert_eq!(read_through_a(&mut shard), value("new"));
}

/// A and B have the same records, and so the same digest. Only B knows that the newer may be complete.
#[test]
fn a_register_with_a_write_under_way_is_not_compared() {
    let mut shard = Script::serving(5, 4);
    let write = shard.begin_write(0, "new", &ALL);
    shard.deliver(Store, &[B, C, D, E, A]);
    shard.deliver(Confirm, &[B, C, D, E]);
    assert!(shard.is_acknowledged(write));
    shard.lose_messages();

    assert_eq!(read_through_a(&mut shard), value("new"));
}

fn read_through_a(shard: &mut Script) -> Option<String> {
    shard.home = Some(A);
    shard.read(&ALL)
}
