//! Writers that race for one register, each by another way: at every node, and through two proxies.

use std::collections::BTreeMap;
use std::sync::Barrier;
use std::thread;

use pawl_chaos::cluster::Cluster;
use redis::Connection;

use crate::proxy::Proxy;
use crate::support::*;

const ROUNDS: usize = 60;

struct Rivals {
    connections: Vec<Connection>,
    _proxies: [Proxy; 2],
    _cluster: Cluster,
}

impl Rivals {
    fn new() -> Rivals {
        let cluster = launch();
        let proxies = [(); 2].map(|()| Proxy::ready(&cluster, &[]));
        let at_nodes = ALL.iter().map(|&node| connect(&cluster, node));
        let connections = at_nodes.chain(proxies.iter().map(Proxy::connect)).collect();
        Rivals { connections, _proxies: proxies, _cluster: cluster }
    }

    /// Starts all at one moment. Each is given its number.
    fn race<T: Send>(&mut self, run: impl Fn(usize, &mut Connection) -> T + Sync) -> Vec<T> {
        let (start, run) = (&Barrier::new(self.connections.len()), &run);
        thread::scope(|scope| {
            let threads = self.connections.iter_mut().enumerate().map(|(rival, connection)| {
                scope.spawn(move || {
                    start.wait();
                    run(rival, connection)
                })
            });
            Vec::from_iter(threads).into_iter().map(|it| it.join().unwrap()).collect()
        })
    }
}

/// In the commands, `#` stands for the round and `@` for the rival.
#[test]
fn a_race_has_one_winner_and_every_rival_then_reads_its_value() {
    let mut rivals = Rivals::new();
    for (write, won, lost, read) in [
        ("PAWL.SET string # @", "OK", "STALE", "GET string"),
        ("PAWL.HSET hash # f @", "OK", "STALE", "HGET hash f"),
        ("SET lock# @ NX", "OK", "nil", "GET lock#"),
        ("SET known @ IFEQ free", "OK", "nil", "GET known"),
        ("HSETNX fields # @", "1", "0", "HGET fields #"),
    ] {
        for round in 1..=ROUNDS {
            assert_eq!(ask(&mut rivals.connections[round % 7], "SET known free"), "OK");
            let [write, read] = [write, read].map(|it| it.replace('#', &round.to_string()));
            let replies = rivals.race(|rival, connection| {
                [ask(connection, &write.replace('@', &rival.to_string())), ask(connection, &read)]
            });
            let winner = replies.iter().position(|[reply, _]| reply == won).unwrap_or(0);
            for (rival, pair) in replies.iter().enumerate() {
                let expected = [if rival == winner { won } else { lost }, &winner.to_string()];
                assert_eq!(*pair, expected, "{write}: {replies:?}");
            }
        }
    }
}

/// Each write sets two fields that all share, and one that is the writer's own.
#[test]
fn racing_changes_of_a_hash_are_never_torn_or_lost() {
    let mut rivals = Rivals::new();
    rivals.race(|rival, connection| {
        for round in 1..=ROUNDS {
            let write =
                format!("HSET hash key {rival}:{round} fence {rival}:{round} {rival} {round}");
            let reply = ask(connection, &write);
            assert!(reply == "0" || (round == 1 && matches!(&*reply, "1" | "3")), "{reply}");
            let hash: BTreeMap<String, String> =
                redis::cmd("HGETALL").arg("hash").query(connection).unwrap();
            let (last, its_round) = hash["key"].split_once(':').unwrap();
            assert!(hash["key"] == hash["fence"] && hash[last] == its_round, "torn: {hash:?}");
            assert_eq!(hash[&rival.to_string()], round.to_string(), "lost: {hash:?}");
        }
    });
    for rival in 0..rivals.connections.len() {
        let reply = ask(&mut rivals.connections[0], &format!("HGET hash {rival}"));
        assert_eq!(reply, ROUNDS.to_string());
    }
}
