//! Neither systemd nor Kubernetes may kill a program that is still within its own waits at an exit.

use pawl_core::{BRIEF_WAIT, EXIT_WAIT, HEALING, Micros, TICK, deadline_for};

/// Requests in hand, clients that are slow to read, and then the log's reader.
const PROXY_WAITS: Micros = BRIEF_WAIT + HEALING + EXIT_WAIT;

fn limit(file: &str, setting: &str) -> Micros {
    let path = format!("{}/../../deploy/{file}", env!("CARGO_MANIFEST_DIR"));
    let text = std::fs::read_to_string(path).unwrap();
    let seconds = text.lines().find_map(|line| line.trim().strip_prefix(setting));
    seconds.unwrap().parse::<Micros>().unwrap() * 1_000_000
}

#[test]
fn the_units_and_the_chart_outlast_the_longest_exit() {
    // A node also waits for its peers to hear of it, for their writes in the most distant plan, and for its
    // disk and its audit log.
    let node_waits = PROXY_WAITS + 2 * TICK + deadline_for(u16::MAX) + 2 * EXIT_WAIT;
    assert!(limit("pawl-proxy.service", "TimeoutStopSec=") > PROXY_WAITS);
    assert!(limit("pawl@.service", "TimeoutStopSec=") > node_waits);
    assert!(
        limit("helm/pawl/templates/nodes.yaml", "terminationGracePeriodSeconds: ") > node_waits
    );
}
