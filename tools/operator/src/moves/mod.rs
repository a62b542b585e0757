//! What `rebalance` and `retire` share: plan the moves, check and show them, and make them.
//!
//! The manifest says how far each shard's move has come, and the [`Intent`] says what was asked
//! for. A command that is run again plans afresh from those two, so it may be killed at any point.

mod cells;
mod checks;
mod mover;
mod planner;
mod preview;
mod waiting;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use pawl_core::{Cells, Membership, NodeId, Side};
use pawl_operator_core::Ledger;
use pawl_plan::OperatorFolder;
use pawl_trust::Manifest;
use serde::{Deserialize, Serialize};

pub(crate) use self::planner::Scope;
use self::planner::{Plan, Request, Site, Tenure};
use crate::behind;
use crate::distrust;
use crate::fleet::Fleet;
use crate::ledgers::Ledgers;
use crate::output::println;
use crate::revocation::confirm_manifest;
use crate::{Consent, redo, replace, words};

const INTENT: &str = "moves.json";
/// An emptied node goes on coordinating for this long, while clients reload their slot maps.
const CLIENTS_GRACE: Duration = Duration::from_micros(4 * pawl_core::TICK);

#[derive(clap::Args)]
pub(crate) struct MoveArgs {
    /// The operator's folder, from `pawl plan` or `pawl dev`
    #[arg(long, default_value = pawl_plan::DEFAULT_DIR, value_name = "D")]
    dir: PathBuf,
    #[command(flatten)]
    consent: Consent,
    /// How many shards move at a time. More finish sooner, and leave less for live traffic
    #[arg(long, default_value_t = 4, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    at_once: u16,
    /// Give up once no move has advanced for this long
    #[arg(long, default_value_t = 600, value_name = "SECONDS")]
    wait: u32,
}

/// What has been agreed to, and is not finished.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Intent {
    pub leaving: BTreeSet<NodeId>,
    /// How many notaries every shard is to have.
    pub notaries: Option<usize>,
    /// The nodes of each cell that the shards are moving into. Planned afresh, those could come out otherwise.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    cells: pawl_plan::Groups,
}

impl Intent {
    /// A node that the manifest has shut out stays so, and that has yet to be confirmed.
    fn call_off(&mut self, manifest: &Manifest) {
        self.leaving.retain(|&node| manifest.is_retired(node));
        self.notaries = None;
        self.cells.clear();
    }
}

/// For an old copy of the folder, whose intent may have been called off or replaced since.
pub(crate) fn forget_intent(folder: &OperatorFolder) -> anyhow::Result<()> {
    let before: Intent = folder.read_record(INTENT)?.unwrap_or_default();
    let mut intent = before.clone();
    intent.call_off(&folder.manifest);
    if intent != before {
        folder.write_record(INTENT, &intent)?;
        println!(
            "This folder has forgotten an unfinished retirement or change of notaries or cells. If you still want it, give its command again."
        );
    }
    Ok(())
}

pub(crate) struct Operation<'a> {
    /// Neither of these two is saved until the operator agrees.
    pub intent: Intent,
    pub manifest: Manifest,
    args: &'a MoveArgs,
    fleet: Fleet,
    ledgers: Ledgers,
}

impl Operation<'_> {
    pub fn open(args: &MoveArgs) -> anyhow::Result<Operation<'_>> {
        let fleet = Fleet::connect_to_ask_and_sign(&args.dir, &args.consent)?;
        let ledgers = Ledgers::lock(fleet.folder())?;
        ensure!(
            ledgers.shards().iter().all(Ledger::is_initialised),
            "only a cluster that serves can move its shards: run `{}` first",
            words::command("init", &args.dir)
        );
        let intent = fleet.folder().read_record(INTENT)?.unwrap_or_default();
        let manifest = Manifest::clone(&fleet.folder().manifest);
        Ok(Operation { intent, manifest, args, fleet, ledgers })
    }

    pub fn name_racks(&mut self, racks: &[String]) -> anyhow::Result<()> {
        let nodes = Vec::from_iter(self.manifest.active_node_ids());
        ensure!(
            racks.len() == nodes.len() && racks.iter().all(|rack| !rack.is_empty()),
            "--racks needs a name for each of {}, with commas between",
            words::list("node", nodes)
        );
        let mut placed = Vec::new();
        for (node, rack) in nodes.into_iter().zip(racks.iter().map(|rack| rack.trim())) {
            self.manifest.name_rack(node, rack);
            let host = &self.fleet.folder().addresses[usize::from(node)].client.host;
            placed.push(pawl_plan::Placed::node(node, host, rack));
        }
        Ok(pawl_plan::check_racks(&[], &placed)?)
    }

    /// Returns whether it went ahead.
    pub fn carry_out(mut self, scope: Scope) -> anyhow::Result<bool> {
        if !self.intent.leaving.is_empty() {
            behind::refuse_old_keys(&self.fleet, &[])?;
        }
        let plan = self.plan(scope).map_err(|why| {
            let survey = &self.fleet.survey;
            let away = Vec::from_iter(survey.absent().filter(|&it| !self.manifest.is_spare(it)));
            let advice = (!away.is_empty()).then(|| {
                format!(
                    "\n  No answer from {}. {}",
                    words::list("node", away),
                    replace::advice(survey)
                )
            });
            anyhow!("{why}.{}\nNothing was changed.", advice.unwrap_or_default())
        })?;
        let memberships = self.manifest.memberships().iter().zip(&plan.routes);
        let sides =
            memberships.map(|(it, route)| [it.destination()].into_iter().chain(route).collect());
        self.spare_kept_disks(&Vec::from_iter(sides))?;
        let is_renaming = self.manifest != *self.fleet.folder().manifest;
        let has_moves = preview::show(&self.fleet.survey, &plan, &self.intent);
        if is_renaming {
            println!("The racks will take the names that were given.");
            println!("{}", words::racks(&self.manifest));
        }
        let due = cells::due(&self.manifest, &self.fleet.survey, &plan, &self.intent.leaving);
        let change = cells::describe_change(&self.manifest, &plan, &due);
        if let Some(change) = &change {
            println!("{change}");
        }
        let has_work =
            has_moves || is_renaming || change.is_some() || !self.intent.leaving.is_empty();
        let consent = &self.args.consent;
        let goes_ahead = if has_work { consent.ask("go ahead")? } else { consent.without_asking() };
        if !goes_ahead {
            return Ok(false);
        }

        self.fleet.go_ahead();
        let is_regrouping = !due.iter().map(|it| &it.nodes).eq(&cells::present(&self.manifest));
        self.intent.cells = if is_regrouping { plan.cells.clone() } else { Vec::new() };
        self.save_intent()?;
        if is_renaming {
            self.fleet.sign(|folder| {
                folder.change_manifest(|manifest| {
                    let pairs = manifest.nodes.iter_mut().zip(&self.manifest.nodes);
                    pairs.for_each(|(node, named)| node.rack = named.rack.clone());
                    Ok(())
                })
            })?;
        }
        self.make_moves(plan.routes.clone())?;
        // Other nodes may answer by now.
        let due = cells::due(&self.manifest, &self.fleet.survey, &plan, &self.intent.leaving);
        crate::cells::change_cells(&mut self.fleet, due)?;
        if !self.intent.leaving.is_empty() {
            self.shut_out_leavers()?;
        }
        let notaries = self.intent.notaries.filter(|_| scope == Scope::Leavers);
        self.intent = Intent { notaries, ..Intent::default() };
        self.save_intent()?;
        let folder = self.fleet.folder();
        words::weaknesses(&folder.manifest, &folder.dir).iter().for_each(|it| println!("{it}"));
        Ok(true)
    }

    pub fn abandon(mut self) -> anyhow::Result<()> {
        let memberships = || (0..).zip(self.manifest.memberships());
        let early: Vec<_> =
            memberships().filter_map(|(shard, it)| Some((shard, it.abandoned()?))).collect();
        let is_late = |it: &Membership| it.moving().is_some() && it.abandoned().is_none();
        let late: Vec<_> = memberships().filter(|it| is_late(it.1)).map(|it| it.0).collect();
        let changing = self.manifest.cells.clone().filter(Cells::is_changing);
        if early.is_empty()
            && late.is_empty()
            && changing.is_none()
            && self.intent == Intent::default()
        {
            println!("No move is under way.");
            return Ok(());
        }
        let end = |it: &Membership| it.abandoned().as_ref().unwrap_or(it).destination().clone();
        let ends = Vec::from_iter(self.manifest.memberships().iter().map(end));
        self.spare_kept_disks(&Vec::from_iter(ends.iter().map(|it| vec![it])))?;
        preview::show_abandonment(early.iter().map(|it| it.0).collect(), late);
        preview::show_old_racks(&self.manifest);
        if changing.is_some() {
            println!("{}", cells::UNFINISHED);
        }
        if !self.args.consent.ask("call it off")? {
            return Ok(());
        }

        self.fleet.go_ahead();

        self.intent.call_off(&self.manifest);
        self.save_intent()?;
        mover::issue(&mut self.fleet, early)?;
        self.make_moves(vec![Vec::new(); self.manifest.memberships().len()])?;
        if let Some(cells) = changing {
            crate::cells::change_cells(&mut self.fleet, cells.cells().to_vec())?;
        }
        println!("Called off: no move is under way.");
        Ok(())
    }

    /// Each shard's route begins where its present move, if any, will end.
    fn plan(&mut self, scope: Scope) -> anyhow::Result<Plan> {
        let site = |(node, rack): (NodeId, _)| {
            let member = &self.manifest.nodes[usize::from(node)];
            let tenure = match (member.retired, self.intent.leaving.contains(&node)) {
                (true, _) => Tenure::Retired,
                (false, true) => Tenure::Leaving,
                (false, false) if self.manifest.is_spare(node) => Tenure::Spare,
                (false, false) => Tenure::Staying,
            };
            let host = &self.fleet.folder().addresses[usize::from(node)].client.host;
            Site {
                rack,
                has_named_rack: member.rack != *host,
                notary_only: self.manifest.is_notary_machine(node),
                is_full: false,
                tenure,
            }
        };
        let mut sites = Vec::from_iter((0..).zip(self.manifest.rack_ids()).map(site));
        let sides = self.manifest.memberships().iter().map(|it| it.destination().clone());
        let sides = Vec::from_iter(sides);
        let notaries = self.intent.notaries.filter(|_| scope == Scope::Everything);
        // A node without shards was added to take some, so its lack of room is for the operator to mend.
        let has_shards = |node: &NodeId| sides.iter().any(|side| side.members().contains(node));
        let mut full = BTreeSet::new();
        let plan = loop {
            let request = Request { sites: &sites, sides: &sides, scope, notaries };
            let plan =
                planner::plan(&request, &cells::present(&self.manifest), &self.intent.cells)?;
            let overflows = checks::overflows(&self.fleet.survey, &plan.routes);
            let before = full.len();
            full.extend(overflows.map(|it| it.node).filter(has_shards));
            if full.len() == before {
                break plan;
            }
            full.iter().for_each(|&node| sites[usize::from(node)].is_full = true);
        };
        checks::can_begin(&mut self.fleet, &plan.routes, &self.intent.leaving)?;
        checks::has_room(&self.fleet.survey, &plan.routes)?;
        if !full.is_empty() {
            let nodes = words::list("node", full);
            println!("Passed over, for lack of room under --max-memory: {nodes}.");
        }
        Ok(plan)
    }

    /// Each shard is to pass through these sides. A node that is being retired leaves its folder behind, with all that it has kept.
    fn spare_kept_disks(&self, routes: &[Vec<&Side>]) -> anyhow::Result<()> {
        let (survey, ledgers, leaving) =
            (&self.fleet.survey, self.ledgers.shards(), &self.intent.leaving);
        let loses = |shard, node| {
            let mut sides = routes[usize::from(shard)].iter();
            !leaving.contains(&node) && sides.any(|it| !it.replicas().contains(&node))
        };
        redo::refuse_to_drop_kept(survey, ledgers, "these moves would put out of reach", loses)
            .map_err(|refusal| anyhow!("{refusal}.\nNothing was changed."))?;
        leaving.iter().for_each(|&node| redo::advise_keeping_folder(survey, ledgers, node));
        Ok(())
    }

    fn make_moves(&mut self, routes: Vec<Vec<Side>>) -> anyhow::Result<()> {
        let pace = mover::Pace {
            at_once: self.args.at_once.into(),
            patience: Duration::from_secs(self.args.wait.into()),
        };
        mover::run(&mut self.fleet, &mut self.ledgers, routes, &self.intent.leaving, &pace)
    }

    fn shut_out_leavers(&mut self) -> anyhow::Result<()> {
        let leaving = &self.intent.leaving;
        if leaving.iter().any(|&node| !self.manifest.is_retired(node)) {
            if leaving.iter().any(|&node| self.fleet.survey.status(node).is_ok()) {
                std::thread::sleep(CLIENTS_GRACE);
            }
            let keys = self.fleet.folder().client_keys_of(leaving.iter().copied())?;
            self.fleet.change_manifest(|manifest| {
                manifest.client_keys.extend(keys.iter().cloned());
                leaving.iter().for_each(|&node| manifest.nodes[usize::from(node)].retired = true);
                Ok(())
            })?;
        }
        // This tells the leavers that are running, which then exit.
        self.fleet.poll();
        let (folder, nodes) = (self.fleet.folder(), words::list("node", leaving.iter().copied()));
        folder.publish_addresses()?;
        confirm_manifest(folder, &format!("the host may still be able to bring back {nodes}"))?;
        println!("Retired for good: {nodes}. A write quorum of every shard has confirmed it.");
        distrust::explain(folder, &nodes, leaving)
    }

    fn save_intent(&self) -> anyhow::Result<()> {
        Ok(self.fleet.folder().write_record(INTENT, &self.intent)?)
    }
}

/// The nodes that a route brings into a shard, each with whether it comes as a replica.
fn newcomers(membership: &Membership, route: &[Side]) -> BTreeSet<(NodeId, bool)> {
    let seats = |side: &Side| {
        let seat = |&node| (node, side.replicas().contains(&node));
        BTreeSet::from_iter(side.members().iter().map(seat))
    };
    let present = seats(membership.destination());
    route.iter().flat_map(seats).filter(|seat| !present.contains(seat)).collect()
}
