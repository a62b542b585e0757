//! What a survey shows the keeper of each node.

use std::collections::{BTreeMap, BTreeSet};

use pawl_core::{NodeId, ProcessState};
use pawl_operator_core::Sighting;

use crate::survey::Survey;

pub fn of(survey: &Survey) -> Vec<Sighting> {
    let (roster, manifest) = (&survey.roster, &survey.roster.manifest);
    let racks = manifest.rack_ids();
    // In a large cluster, other peers take many seconds to notice a silence.
    let mut neighbours = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
    for members in manifest.memberships().iter().map(|it| it.members()) {
        for &node in members.iter().filter(|&&it| !answers(survey, it)) {
            neighbours.entry(node).or_default().extend(members);
        }
    }
    let sighting = |node: NodeId| {
        let place = usize::from(node);
        let is_named = manifest.nodes[place].rack != roster.addresses[place].peer.host;
        let is_asked = |peer| neighbours.get(&node).is_none_or(|it| it.contains(&peer));
        let mut peers = survey.present();
        Sighting {
            node,
            machine: manifest.machine_of(node),
            rack: is_named.then_some(racks[place]),
            is_spare: manifest.is_spare(node),
            answers_keeper: answers(survey, node),
            answers_a_peer: peers.any(|(peer, it)| {
                peer != node && is_asked(peer) && !it.absent_peers.contains(&node)
            }),
        }
    };
    manifest.active_node_ids().map(sighting).collect()
}

fn answers(survey: &Survey, node: NodeId) -> bool {
    survey.process_state(node).is_some_and(|it| it != ProcessState::Replaced)
}
