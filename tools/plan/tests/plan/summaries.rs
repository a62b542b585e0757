//! What `pawl plan` says that a plan survives.

use pawl_plan::{PlanArgs, plan};
use tempfile::TempDir;

use crate::{use_hosts, use_placement, use_racks};

fn summary(adjust: impl FnOnce(&mut PlanArgs)) -> String {
    let dir = TempDir::new().unwrap();
    let mut args = PlanArgs::loopback(dir.path(), 5, 30, 7000);
    adjust(&mut args);
    plan(&args).unwrap().summary.join("\n")
}

#[track_caller]
fn assert_says(summary: &str, phrases: &[&str]) {
    phrases.iter().for_each(|phrase| assert!(summary.contains(phrase), "{phrase:?} in\n{summary}"));
}

#[test]
fn three_zones_outlast_one_zone_but_not_two() {
    assert_eq!(
        summary(|args| {
            use_racks(args, "aaabbbccc");
            args.trust_single_copies = true;
        }),
        "Each shard has 5 replicas, 3 notaries and quorums by rack.\n\
         This cluster trusts you that no node ever runs twice. If a node is replaced while it still runs, stale values may be served.\n\
         If one node loses power, reads and writes carry on.\n\
         If two nodes lose power, reads carry on, but writes may be refused until power returns.\n\
         If one rack loses power, reads and writes carry on.\n\
         If two racks lose power, a shard may halt, and need `pawl salvage`.\n\
         If all of a shard's replicas restart together, a shard may serve nothing for that time, but it heals by itself.\n\
         To halt a shard, at least 3 of its replicas and 2 of its notaries must restart together."
    );
}

#[test]
fn without_notaries_four_restarts_halt_a_shard() {
    let phrases = [
        "no notaries and counted quorums (a write needs 4 replicas)",
        "all the nodes loses power, a shard may halt",
        "replicas restart together, a shard may halt",
        "at least 4 of its replicas must",
    ];
    assert_says(&summary(|_| {}), &phrases);
}

#[test]
fn notaries_without_named_racks_come_with_a_warning() {
    assert_says(&summary(|args| args.nodes = Some(9)), &["still take two of a shard's notaries"]);
}

#[test]
fn the_same_racks_cost_more_under_counted_quorums() {
    let counted = |write| {
        summary(|args| {
            use_racks(args, "aaabbbccc");
            args.write_quorum = Some(write);
        })
    };
    assert_says(&counted(4), &["one rack loses power, reads carry on, but", "To keep writing"]);
    assert_says(&counted(3), &["one rack loses power, reads and writes carry on"]);
}

#[test]
fn a_weakness_of_some_shards_is_counted() {
    let summary = summary(|args| {
        use_racks(args, "aaaabbcc");
        let [spread, crowded] =
            ["[0,1,2,4,6], \"notaries\": [3,5,7]", "[0,4,5,6,7], \"notaries\": [1,2,3]"];
        use_placement(args, &format!(r#"[{{"replicas": {spread}}}, {{"replicas": {crowded}}}]"#));
    });
    let phrase = "one rack loses power, reads carry on, but writes may be refused until power \
                  returns. That applies to 1 of the 2 shards.";
    assert_says(&summary, &[phrase]);
}

#[test]
fn a_node_with_far_more_than_its_share_is_named() {
    assert_says(&summary(|args| use_racks(args, "aaaaaabbbbbbc")), &["Node 12 holds 30 replicas"]);
}

#[test]
fn a_clone_safe_plan_says_when_it_needs_the_operator() {
    let summary = summary(|args| {
        use_racks(args, "aaabbbccc");
        args.clone_safe = true;
    });
    let phrases = [
        "No second copy of a node can cause a wrong answer",
        "one rack loses power, reads and writes carry on",
        "two nodes lose power, reads carry on, but writes may be refused until you run `pawl readmit`",
        "replicas restart together, a shard may serve nothing until you run `pawl readmit`",
    ];
    assert_says(&summary, &phrases);
}

#[test]
fn nine_nodes_go_by_majorities_and_need_the_operator_once_five_restart() {
    let phrases = [
        "one cell, with 9 voters, of which any 4 may restart or be lost together",
        "one rack loses power, reads and writes carry on",
        "replicas restart together, a shard may serve nothing until you run `pawl readmit`",
    ];
    assert_says(&summary(|args| use_racks(args, "aaabbbccc")), &phrases);
}

#[test]
fn five_replicas_heal_alone_among_eleven_nodes_or_beside_three_that_are_only_notaries() {
    let heals =
        ["replicas restart together, a shard may serve nothing for that time, but it heals"];
    assert_says(&summary(|args| args.nodes = Some(11)), &heals);
    let hosts = "h0 a\nh1 a\nh2 b\nh3 b\nh4 c\nh5 a notary\nh6 b notary\nh7 c notary\n";
    assert_says(&summary(|args| use_hosts(args, hosts)), &heals);
}

#[test]
fn five_nodes_are_clone_safe_and_six_go_by_majorities_unless_they_are_on_loopback() {
    let five = summary(|args| use_hosts(args, "h0\nh1\nh2\nh3\nh4\n"));
    assert_says(&five, &["No second copy", "With 6 nodes it could go by majorities"]);
    let six = summary(|args| use_hosts(args, "h0\nh1\nh2\nh3\nh4\nh5\n"));
    assert_says(&six, &["6 voters, of which any 2 may restart"]);
    assert_says(&summary(|args| args.nodes = Some(6)), &["on loopback trusts"]);
    assert_says(&summary(|args| args.nodes = Some(7)), &["7 voters, of which any 3 may restart"]);
}

#[test]
fn a_cell_has_at_most_11_voters_and_no_rack_has_half_of_the_votes() {
    assert_says(
        &summary(|args| args.nodes = Some(40)),
        &["3 cells of 13 to 14 nodes, each with 11 voters"],
    );
    for racks in ["aaaaaaabbcc", &("a".repeat(30) + "bbbccc")] {
        let summary = summary(|args| use_racks(args, racks));
        assert_says(&summary, &["one rack loses power, reads and writes carry on"]);
    }
}
