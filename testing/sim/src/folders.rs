//! Seeded runs in which two copies of the operator's folder give commands, and backups are restored.
//!
//! The ledgers, their numbers and the replicas are the real ones. A membership's number stands for a
//! manifest's serial, and nodes pass on the manifest and the list of users with the highest serial. What a
//! command learns and signs is a model of `pawl-operator`'s `history` module. Commands do not overlap.

use std::slice;
use std::sync::Arc;

use pawl_core::{Epoch, EpochLog, Membership, NodeId, Record, Tag, serving_peers};
use pawl_operator_core::{Goal, Ledger, MoveStep, Mover, Obstacle, Past, Procedure, Step};

use crate::Image;
use crate::dice::Dice;
use crate::script::{ALL, KEY, Script};

const NODES: [NodeId; 7] = [0, 1, 2, 3, 4, 5, 6];
const STEPS: usize = 30;

/// How often the runs came to what they are for.
#[derive(Debug, Default)]
pub struct Tally {
    pub catch_ups: u32,
    pub refusals: u32,
    pub lost_moves: u32,
    pub lost_lists: u32,
    pub salvages_with_a_lost_disk: u32,
}

/// What the operator signs.
#[derive(Clone, Debug, PartialEq)]
struct Statements {
    manifest: Membership,
    epochs: EpochLog,
    /// The list's serial, and a number that stands for its content.
    users: (u64, u64),
}

#[derive(Clone)]
struct Folder {
    ledger: Ledger,
    shared: Arc<Past>,
    signed: Statements,
}

#[derive(Clone)]
struct Snapshot {
    folder: Folder,
    disks: Vec<Image>,
    register: (u64, String),
    strays: Vec<(u64, String)>,
    /// 0 if the shard was stopped.
    epoch: Epoch,
    past: Vec<usize>,
}

struct Run<'a> {
    shard: Script,
    dice: Dice,
    /// Of the copy in use, whose ledger is the script's.
    signed: Statements,
    shared: Arc<Past>,
    other: Folder,
    /// What the running nodes hold.
    in_force: Statements,
    /// The version and the value that every read must give.
    register: (u64, String),
    /// Writes that followed a backup in its own epoch, and were lost with a restore. Like an uncertain
    /// write, one may turn up in a salvage until the register is written again.
    strays: Vec<(u64, String)>,
    snapshots: Vec<Snapshot>,
    /// The snapshots that the present state descends from.
    past: Vec<usize>,
    tally: &'a mut Tally,
}

/// Panics if a read is wrong, or a node brings back a manifest or a list of users.
pub fn run(seed: u64, tally: &mut Tally) {
    let manifest = Membership::counted(&ALL, 4).expect("the sizes are safe");
    let shard = Script::among(NODES.len(), manifest.clone()).initialise();
    let signed = Statements { manifest, epochs: EpochLog::default(), users: (1, 0) };
    let mut run = Run {
        other: Folder {
            ledger: shard.ledger.clone(),
            shared: Arc::default(),
            signed: signed.clone(),
        },
        shared: Arc::default(),
        shard,
        dice: Dice::new(seed),
        in_force: signed.clone(),
        signed,
        register: (0, "old".into()),
        strays: Vec::new(),
        snapshots: Vec::new(),
        past: Vec::new(),
        tally,
    };
    for step in 0..STEPS {
        run.back_up();
        if run.dice.chance(0.2) {
            run.change_hands();
        }
        match run.dice.below(8) {
            0 | 1 => run.write(format!("write {step}")),
            2 => run.reset(format!("reset {step}")),
            3 => run.change_users(),
            4 => run.move_shard(),
            5 => run.stop_and_resume(),
            6 => run.lose_power(),
            _ => run.restore(),
        }
        for pair in run.members().windows(2) {
            assert_eq!(
                run.shard.read(pair).as_ref(),
                Some(&run.register.1),
                "seed {seed}, step {step}"
            );
        }
        assert_eq!(run.in_force, run.signed, "seed {seed}, step {step}");
    }
}

impl Statements {
    fn learn(&mut self, offered: &Statements) {
        if offered.manifest.number() >= self.manifest.number() {
            *self = Statements { users: self.users, ..offered.clone() };
        }
        if offered.users.0 > self.users.0 {
            self.users = offered.users;
        }
    }
}

impl Run<'_> {
    fn write(&mut self, value: String) {
        let version = self.register.0 + u64::from(self.register.0 > 0 || self.dice.chance(0.5));
        assert!(self.shard.write(version, &value, &NODES).is_success());
        let epoch = self.epoch();
        for snapshot in self.snapshots.iter_mut().filter(|it| it.epoch == epoch) {
            snapshot.strays.push((version, value.clone()));
        }
        (self.register, self.strays) = ((version, value), Vec::new());
    }

    fn reset(&mut self, value: String) {
        let version = self.dice.pick(&[0, 1, 3]);
        let record = Record::new(KEY, Tag { version, ..Tag::NONE }, Some(value.as_bytes()));
        let mut reset = Procedure::reset(self.shard.membership(), 0, record);
        assert_eq!(self.shard.carry_on(&mut reset, &self.members()), Step::Done);
        (self.register, self.strays) = ((version, value), Vec::new());
    }

    fn change_users(&mut self) {
        let serial = self.shard.issuer().after(self.signed.users.0);
        self.signed.users = (serial, self.dice.entropy() as u64);
        self.in_force.learn(&self.signed);
    }

    fn move_shard(&mut self) {
        let target =
            Membership::counted(&self.dice.nodes(5, NODES.len()), 4).expect("the sizes are safe");
        let Ok(first) = self.shard.membership().preparing_for(target.side()) else { return };
        self.sign_manifest(first, &NODES);
        let mut mover = Mover::new(0);
        for _ in 0..100 {
            mover.set_issuer(self.shard.issuer());
            let reports = self.shard.reports(&NODES);
            match mover.step(&mut self.shard.ledger, &self.signed.manifest, &reports) {
                MoveStep::Send(orders) => self.shard.obey(&orders, &NODES),
                MoveStep::Issue(next) => self.sign_manifest(next, &NODES),
                MoveStep::Done => return,
            }
        }
        panic!("a move never ended");
    }

    fn stop_and_resume(&mut self) {
        let members = self.members();
        assert_eq!(self.shard.operate(Goal::Stop, &members), Step::Done);
        self.back_up();
        self.shard.roll_back(&NODES, &self.shard.disks());
        self.reopen(&members);
    }

    /// One disk comes back from any earlier time, which is within the static bound.
    fn lose_power(&mut self) {
        let (members, snapshot) = (self.members(), self.dice.below(self.snapshots.len()));
        self.shard.roll_back(&NODES, &self.shard.disks());
        self.shard.roll_back(&[self.dice.pick(&members)], &self.snapshots[snapshot].disks);
        self.tally.salvages_with_a_lost_disk += u32::from(!self.past.contains(&snapshot));
        self.reopen(&members);
        let found = self.shard.read(&members);
        if let Some(stray) = self.strays.iter().find(|it| Some(&it.1) == found.as_ref()) {
            assert!(stray.0 >= self.register.0, "a version went back");
            self.register = stray.clone();
        }
    }

    /// The folder and a write quorum go back to a backup. The other nodes return afterwards, as they were.
    fn restore(&mut self) {
        let Snapshot { folder, disks, register, strays, past, .. } =
            self.snapshots[self.dice.below(self.snapshots.len())].clone();
        let lost = self.in_force.clone();
        self.shard.roll_back(&NODES, &self.shard.disks());
        self.use_folder(folder);
        (self.in_force, self.register, self.past) = (self.signed.clone(), register, past);
        self.strays = strays;
        self.tally.lost_moves += u32::from(lost.manifest.side() != self.signed.manifest.side());
        self.tally.lost_lists += u32::from(lost.users.1 != self.signed.users.1);

        let mut restored = self.members();
        restored.remove(self.dice.below(restored.len()));
        for &node in &restored {
            self.shard.restart_under(
                self.signed.manifest.number(),
                node,
                disks[usize::from(node)].clone(),
            );
        }
        self.reopen(&restored);
        self.in_force.learn(&lost);
        self.shard.issue(self.in_force.manifest.clone());
        self.shard.announce(&NODES);
        self.shard.connect(&NODES);
    }

    /// The other copy gives the next commands. It must give no order until it has caught up.
    fn change_hands(&mut self) {
        let current = self.folder();
        let other = std::mem::replace(&mut self.other, current);
        self.use_folder(other);
        self.signed.learn(&self.in_force);
        let (members, before) = (self.members(), self.shard.ledger.clone());
        let reports = self.shard.reports(&members);
        if before.last_ballot() < self.other.ledger.last_ballot() {
            assert_eq!(
                self.shard.operate(Goal::Stop, &members),
                Step::Blocked(Obstacle::OldLedger)
            );
            self.tally.refusals += 1;
        }
        self.save_ledger();
        if self.signed.epochs.last_epoch() > self.shared.epochs.last_epoch() {
            self.shared = self.shared.with_epochs(self.signed.epochs.clone());
            self.save_ledger();
        }
        self.shard.ledger.follow(&reports, false);
        self.tally.catch_ups += u32::from(self.shard.ledger.last_ballot() != before.last_ballot());
    }

    fn reopen(&mut self, members: &[NodeId]) {
        self.signed.users.0 = self.shard.issuer().after(self.signed.users.0);
        self.sign_manifest(self.signed.manifest.clone(), members);
        let goal = if self.shard.ledger.stopped().is_some() { Goal::Resume } else { Goal::Salvage };
        assert_eq!(self.shard.operate(goal, members), Step::Done);
        self.save_ledger();
        self.signed.epochs = self.shared.epochs.clone();
        self.in_force.learn(&self.signed);
    }

    fn save_ledger(&mut self) {
        self.shared = Arc::clone(&self.shared).share(slice::from_mut(&mut self.shard.ledger));
    }

    fn sign_manifest(&mut self, membership: Membership, reachable: &[NodeId]) {
        self.signed.manifest =
            membership.numbered(self.shard.issuer().after(self.signed.manifest.number()));
        self.in_force.learn(&self.signed);
        self.shard.issue(self.signed.manifest.clone());
        self.shard.announce(reachable);
    }

    fn back_up(&mut self) {
        self.past.push(self.snapshots.len());
        let (register, past) = (self.register.clone(), self.past.clone());
        self.snapshots.push(Snapshot {
            folder: self.folder(),
            disks: self.shard.disks(),
            strays: self.strays.clone(),
            epoch: self.epoch(),
            register,
            past,
        });
    }

    fn folder(&self) -> Folder {
        Folder {
            ledger: self.shard.ledger.clone(),
            shared: Arc::clone(&self.shared),
            signed: self.signed.clone(),
        }
    }

    fn use_folder(&mut self, Folder { ledger, shared, signed }: Folder) {
        (self.shard.ledger, self.shared, self.signed) = (ledger, shared, signed);
    }

    fn epoch(&self) -> Epoch {
        serving_peers(&self.shard.reports(&NODES)).0
    }

    fn members(&self) -> Vec<NodeId> {
        self.signed.manifest.members().to_vec()
    }
}
