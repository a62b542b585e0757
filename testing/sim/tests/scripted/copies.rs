//! Two copies of one plain write, of which the first has been left in doubt.

use pawl_core::{Operation, Outcome, Period, Stamp, Write};
use pawl_sim::script::*;

use crate::{WRITTEN, value};

fn stamped(nonce: u128, text: Option<&str>, counter: u64, is_guess: bool) -> Operation {
    let (last_epoch, stamp) = (Some(Period::FIRST), Some(Stamp { nonce, counter, is_guess }));
    Write { last_epoch, stamp, ..Write::new(KEY, 0, text.map(str::as_bytes)) }.into()
}

fn run(shard: &mut Script, write: &Operation) -> Outcome {
    let job = shard.submit(write.clone());
    shard.finish(job, &ALL)
}

#[test]
fn a_copy_does_not_change_the_order_of_two_writes_with_one_counter() {
    let mut shard = Script::serving(5, 4);
    let writes = [stamped(1, Some("one"), 50, false), stamped(2, Some("two"), 50, false)];
    writes.iter().for_each(|write| assert_eq!(run(&mut shard, write), WRITTEN));
    let winner = shard.read(&ALL);
    for copy in writes.iter().cycle().take(16) {
        assert_eq!(run(&mut shard, copy), WRITTEN);
        assert_eq!(shard.read(&ALL), winner);
    }
}

#[test]
fn a_guess_succeeds_on_its_own_record_and_on_no_other() {
    let mut shard = Script::serving(5, 4);
    let guess = stamped(1, Some("one"), 50, true);
    assert_eq!([run(&mut shard, &guess), run(&mut shard, &guess)], [WRITTEN, WRITTEN]);
    for other in [stamped(2, Some("one"), 50, true), stamped(1, Some("two"), 50, true)] {
        assert!(matches!(run(&mut shard, &other), Outcome::Floor(..)));
    }

    shard.write(0, "later", &ALL);
    assert!(matches!(run(&mut shard, &guess), Outcome::Floor(..)));
    assert_eq!(shard.read(&ALL), value("later"));
}

#[test]
fn a_copy_of_a_delete_does_not_say_that_there_was_no_value() {
    for is_guess in [false, true] {
        let mut shard = Script::serving(5, 4);
        let delete = stamped(1, None, 50, is_guess);
        assert_eq!(run(&mut shard, &delete), Outcome::Written { existed: true });
        assert!(matches!(run(&mut shard, &delete), Outcome::Floor(..)));
    }
}
