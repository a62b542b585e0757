//! Cells split and merge while a client writes, and fail by themselves.

use super::*;

/// Two cells are due from 22 nodes up.
fn in_three_racks(nodes: usize) -> Plan {
    let racks = "abc".chars().cycle().take(nodes).map(String::from).collect();
    Plan {
        nodes,
        shards: 4,
        racks,
        notaries: true,
        node_args: vec!["--workers=1".into()],
        ..plan(&[])
    }
}

fn numbers(list: &serde_json::Value) -> Vec<usize> {
    serde_json::from_value(list.clone()).unwrap()
}

/// The nodes of each cell, once every cell has all of its eleven voters.
fn whole_cells(cluster: &Cluster) -> Vec<Vec<usize>> {
    let cells = |status: &Status| status.more["cells"].as_array().unwrap().clone();
    let is_whole = |it: &Status| it.is_whole() && cells(it).iter().all(|cell| cell["margin"] == 5);
    let status = cluster.wait_for_status("every voter to be in", is_whole).unwrap();
    cells(&status).iter().map(|cell| numbers(&cell["nodes"])).collect()
}

#[test]
fn a_cell_splits_though_the_command_is_killed_at_every_step_and_merges_when_a_node_is_retired() {
    let cluster = launch_with_data(&in_three_racks(21));
    let writer = Writer::start(&cluster, 2);
    let added = add_and_start(&cluster, &["--rack=a"]);
    assert_says(&lacks_consent(&cluster, "rebalance"), "The number of cells goes from 1 to 2.");
    while kill_after_one_step(&cluster, "rebalance --yes") {}
    let cells = whole_cells(&cluster);
    assert_eq!(Vec::from_iter(cells.iter().map(Vec::len)), [11, 11]);
    for shard in manifest(&cluster).memberships() {
        assert!(
            cells.iter().any(|cell| shard.members().iter().all(|&it| cell.contains(&it.into())))
        );
    }
    let before = cluster.content_of_manifest().unwrap();
    assert_says(&succeeds(&cluster, "rebalance --yes"), "nothing to move");
    assert!(cluster.content_of_manifest().unwrap() == before);

    cluster.kill(&[0]);
    assert_says(
        &succeeds(&cluster, "retire --node 0 --yes"),
        "The number of cells goes from 2 to 1.",
    );
    assert_eq!(whole_cells(&cluster), [Vec::from_iter(1..22)]);
    writer.finish(&cluster, added);
}

#[test]
fn a_cell_without_a_majority_is_named_and_stops_no_shard_of_another() {
    let cluster = launch_with_data(&in_three_racks(22));
    let cells = whole_cells(&cluster);
    // Two members of each shard in the first cell stay up, in different racks, so that no shard halts.
    let manifest = manifest(&cluster);
    let can_spare = |lost: &[usize]| {
        manifest
            .memberships()
            .iter()
            .all(|it| it.is_read_quorum(|node| !lost.contains(&node.into())))
    };
    let choices = (0..1_u32 << 11).filter(|bits| bits.count_ones() == 6);
    let mut choices = choices.map(|bits| {
        Vec::from_iter((0..11).filter(|at| bits >> at & 1 == 1).map(|at| cells[0][at]))
    });
    let lost = choices.find(|lost| can_spare(lost)).unwrap();
    let witness = *cells[0].iter().find(|node| !lost.contains(node)).unwrap();
    let margin_is = |node, gauge: &str| {
        eventually(gauge, || http_get(&cluster, node, "/metrics").contains(gauge))
    };
    let status_says = |phrase: &str| {
        eventually(phrase, || cluster.operate(&["status"]).unwrap().stdout.contains(phrase))
    };

    cluster.kill(&lost[..2]);
    margin_is(witness, "pawl_cell_margin{cell=\"0\"} 3");
    status_says("Any 3 more may restart or be lost.");
    cluster.kill(&lost[2..]);
    lost.iter().for_each(|&node| cluster.restart(node, &Disk::Empty).unwrap());
    margin_is(witness, "pawl_cell_margin{cell=\"0\"} -1");
    margin_is(cells[1][0], "pawl_cell_margin{cell=\"1\"} 5");
    status_says("Cell 0 has 5 of its 11 voters");
    status_says("Unavailable, shards 0-1: too few voters stayed up to admit");
    status_says("In cell 1, any 5 of the 11 voters may restart or be lost together.");

    // The tag `a` is in the last shard.
    let mut client = connect(&cluster, cells[1][0]);
    heals(&mut client, "SET {a}key new", "OK");
    heals(&mut client, "GET {a}key", "new");
    succeeds(&cluster, "readmit --yes");
    assert_eq!(whole_cells(&cluster), cells);
    assert_holds(&cluster, lost[0], 1);
}
