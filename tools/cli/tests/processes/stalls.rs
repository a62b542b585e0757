//! A replica that is only silent is waited for.

use std::thread::sleep;
use std::time::Duration;

use pawl_chaos::cluster::Answer;

use crate::support::*;

#[test]
fn a_read_outlasts_a_stall_of_the_only_other_survivor() {
    let cluster = launch();
    let (reader, stalled) = (1, 3);
    let writer = &mut connect(&cluster, reader);
    assert_eq!(ask(writer, "SET key value"), "OK");
    cluster.kill(&[0, 2, 4]);
    heals(writer, "GET key", "value");

    let mut client = cluster.client(reader).unwrap();
    cluster.pause(stalled);
    client.send(&[b"GET", b"key"]).unwrap();
    sleep(Duration::from_millis(700));
    cluster.unpause(stalled);
    let reply = client.receive().unwrap();
    assert!(matches!(&reply, Answer::Text(text) if text == b"value"), "{reply:?}");
}
