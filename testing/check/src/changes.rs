//! Decides one register that has had conditional writes or hash commands, by a search of the orders.
//!
//! This is the search of Wing and Gong (1993), which remembers where it has been. Its cost grows quickly
//! with the calls that overlap or are uncertain, so it suits a few clients at a time.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use crate::NIL;

/// Every hash in a history has some of so many fields.
pub const FIELDS: usize = 3;
/// Stands for every value that no call has seen or tested for.
const UNSEEN: u64 = u64::MAX;
/// The search gives up once it has tried this many steps, and this many more for each call.
const MOST_STEPS: (usize, usize) = (10_000_000, 100);
/// An order that has spent one more uncertain call is tried first only if it has placed this many more calls.
const COST_OF_SPENDING: usize = 8;

/// What a register holds. Numbers name values, and [`NIL`] is a field that is not set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Held {
    Nothing,
    String(u64),
    Hash([u64; FIELDS]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Command {
    Read,
    /// `SET` or `DEL` if the version is 0, and otherwise a versioned write.
    Put {
        version: u64,
        value: Held,
    },
    PutIf {
        test: Test,
        value: Held,
        returns_old: bool,
    },
    /// `HDEL` if the value is [`NIL`], and `HSETNX` unless it `overwrites`.
    SetField {
        field: usize,
        value: u64,
        overwrites: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Test {
    Always,
    Absent,
    Present,
    Equals(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply {
    /// With the version.
    Read(u64, Held),
    Written,
    /// `old` is [`NIL`] unless a string was asked for and found.
    Counted {
        count: u32,
        old: u64,
    },
    Stale,
    WrongType,
    /// Nothing was written, and nothing will be.
    Refused,
    /// It may take effect once, at any time after it began.
    Uncertain,
    /// The same, but not after a write that began once this had ended, and was acknowledged.
    GivenUp,
}

#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub command: Command,
    pub reply: Reply,
    pub invoked_ns: u64,
    pub completed_ns: u64,
}

/// The version, and the value.
type State = (u64, Held);

/// How far an order has come through the calls that were answered.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Point {
    /// The first that cannot come next, since it began after an open one had ended.
    unopened: usize,
    /// Those before it that have not been placed.
    open: Vec<usize>,
    state: State,
}

/// The orders that are still to be carried on, each with the uncertain calls that it has spent, by their merit.
#[derive(Default)]
struct Queue(BTreeMap<isize, Vec<(Point, BTreeSet<usize>)>>);

/// For each value that only one call writes, the answered calls that found it.
struct Sightings(HashMap<u64, Vec<usize>>);

/// The calls that can make a hash where there was none.
struct HashMakers {
    answered: BTreeSet<usize>,
    /// When the first uncertain one began.
    uncertain_ns: Option<u64>,
}

/// Whether some order explains the calls of one register, which began empty. `None` if there are too many to try.
pub fn is_linearizable(calls: &[Call]) -> Option<bool> {
    let mut calls = with_unseen_values_alike(calls);
    calls.retain(|call| call.reply != Reply::Refused);
    calls.sort_by_key(|call| call.invoked_ns);
    let (uncertain, answered): (Vec<Call>, Vec<Call>) =
        calls.into_iter().partition(|call| matches!(call.reply, Reply::Uncertain | Reply::GivenUp));

    let sightings = Sightings::new(&answered, &uncertain);
    let makers = HashMakers::new(&answered, &uncertain);
    let start = Point { unopened: 0, open: Vec::new(), state: (0, Held::Nothing) };
    let mut queue = Queue::default();
    queue.push(start, BTreeSet::new());
    let mut reached: HashMap<Point, Vec<BTreeSet<usize>>> = HashMap::new();
    for _ in 0..MOST_STEPS.0 + MOST_STEPS.1 * answered.len() {
        let Some((mut point, spent)) = queue.pop() else { return Some(false) };
        let Some(deadline) = point.open_more(&answered) else { return Some(true) };
        if !makers.allow(&point, &answered) {
            continue;
        }
        // An order that has spent more uncertain calls to get as far as another is dropped.
        let ways = reached.entry(point.clone()).or_default();
        if ways.iter().any(|way| way.is_subset(&spent)) {
            continue;
        }
        ways.push(spent.clone());

        // The uncertain calls that could come next. Of those that are alike, the first to be shut out may as well.
        let last_write = point.last_write_ns(&answered);
        let begun = uncertain.iter().take_while(|it| it.invoked_ns <= deadline).enumerate();
        let mut able = Vec::from_iter(
            begun.filter(|(index, it)| it.given_up_ns() >= last_write && !spent.contains(index)),
        );
        able.sort_by_key(|(_, it)| it.given_up_ns());
        let shut_out_by = |index: usize| {
            able.partition_point(|(_, it)| Some(it.given_up_ns()) < answered[index].write_ns())
        };

        let fitting = point.open.iter().filter_map(|&index| {
            let (reply, state) = answered[index].command.apply(point.state);
            (reply == answered[index].reply).then_some((index, state))
        });
        // A call that writes nothing, shuts nothing out, and fits here, may as well go here.
        if let Some((index, _)) =
            fitting.clone().find(|&(index, state)| state.is_none() && shut_out_by(index) == 0)
        {
            queue.push(point.after(index, None), spent);
            continue;
        }
        // The call that ends first is the likeliest. It may as well go before others that are just like it.
        let (mut fitting, mut kinds) = (Vec::from_iter(fitting), HashSet::new());
        fitting.sort_by_key(|&(index, _)| answered[index].completed_ns);
        fitting.retain(|&(index, _)| kinds.insert((answered[index].command, shut_out_by(index))));
        for (index, state) in fitting.into_iter().rev() {
            let next = point.after(index, state);
            if sightings.allow(point.state, &next) {
                queue.push(next, spent.clone());
            }
        }
        let mut tried = HashSet::new();
        for (index, call) in able {
            if let (_, Some(state)) = call.command.apply(point.state)
                && tried.insert(call.command)
                && let next = (Point { state, ..point.clone() })
                && sightings.allow(point.state, &next)
            {
                queue.push(next, &spent | &[index].into());
            }
        }
    }
    None
}

/// That changes no verdict, and makes most uncertain calls interchangeable.
fn with_unseen_values_alike(calls: &[Call]) -> Vec<Call> {
    let mut seen = HashSet::from([NIL]);
    for call in calls {
        match call.reply {
            Reply::Read(_, mut held) => seen.extend(held.values().iter()),
            Reply::Counted { old, .. } => _ = seen.insert(old),
            _ => {}
        }
        match call.command {
            Command::PutIf { test: Test::Equals(value), .. } => _ = seen.insert(value),
            Command::Put { version: 1.., mut value } => seen.extend(value.values().iter()),
            _ => {}
        }
    }
    let mut calls = calls.to_vec();
    for call in &mut calls {
        let written = call.command.values();
        written.iter_mut().filter(|it| !seen.contains(it)).for_each(|it| *it = UNSEEN);
    }
    calls
}

impl Call {
    /// When it began, if it is a write that was acknowledged, or that found the wrong type.
    fn write_ns(&self) -> Option<u64> {
        matches!(self.reply, Reply::Written | Reply::Counted { .. } | Reply::WrongType)
            .then_some(self.invoked_ns)
    }

    fn needs_a_hash(&self) -> bool {
        match (self.command, self.reply) {
            (Command::SetField { value, .. }, Reply::Counted { count, .. }) => {
                (count == 0) == (value != NIL)
            }
            (command, reply) => {
                matches!(command, Command::PutIf { .. }) && reply == Reply::WrongType
            }
        }
    }

    fn may_make_a_hash(&self) -> bool {
        matches!(
            self.command,
            Command::Put { value: Held::Hash(_), .. }
                | Command::PutIf { value: Held::Hash(_), .. }
                | Command::SetField { .. }
        ) && !self.needs_a_hash()
            && self.reply != Reply::WrongType
    }

    fn given_up_ns(&self) -> u64 {
        if self.reply == Reply::GivenUp { self.completed_ns } else { u64::MAX }
    }
}

impl Sightings {
    fn new(answered: &[Call], uncertain: &[Call]) -> Sightings {
        let mut writers = HashMap::<u64, usize>::new();
        for mut call in answered.iter().chain(uncertain).copied() {
            for &value in BTreeSet::from_iter(call.command.values().iter()) {
                *writers.entry(value).or_default() += 1;
            }
        }
        let mut sightings = HashMap::<u64, Vec<usize>>::new();
        for (index, call) in answered.iter().enumerate() {
            let mut found = match (call.command, call.reply) {
                (_, Reply::Read(_, held)) => held,
                (
                    Command::PutIf { test: Test::Equals(old), .. },
                    Reply::Counted { count: 1, .. },
                )
                | (_, Reply::Counted { old, .. }) => Held::String(old),
                _ => Held::Nothing,
            };
            found
                .values()
                .iter()
                .for_each(|&value| sightings.entry(value).or_default().push(index));
        }
        sightings.retain(|value, _| *value != NIL && writers.get(value) == Some(&1));
        Sightings(sightings)
    }

    /// Such a value never comes back, so a step may replace it only after all those calls.
    fn allow(&self, (_, mut before): State, next: &Point) -> bool {
        let mut after = next.state.1;
        let replaced = before.values().iter().filter(|it| !after.values().contains(it));
        replaced.filter_map(|it| self.0.get(it)).flatten().all(|&index| next.has_placed(index))
    }
}

impl HashMakers {
    fn new(answered: &[Call], uncertain: &[Call]) -> HashMakers {
        HashMakers {
            answered: (0..answered.len()).filter(|&it| answered[it].may_make_a_hash()).collect(),
            uncertain_ns: uncertain.iter().find(|it| it.may_make_a_hash()).map(|it| it.invoked_ns),
        }
    }

    /// False if an open call needs a hash, and none can be made before it ends.
    fn allow(&self, point: &Point, calls: &[Call]) -> bool {
        let next_ns = self.answered.range(point.unopened..).next().map(|&it| calls[it].invoked_ns);
        let is_in_time = |call: &Call| {
            next_ns.iter().chain(&self.uncertain_ns).any(|&at| at <= call.completed_ns)
        };
        matches!(point.state.1, Held::Hash(_))
            || point.open.iter().all(|&it| !calls[it].needs_a_hash() || is_in_time(&calls[it]))
            || point.open.iter().any(|it| self.answered.contains(it))
    }
}

impl Queue {
    fn push(&mut self, point: Point, spent: BTreeSet<usize>) {
        let merit =
            point.unopened as isize - (point.open.len() + COST_OF_SPENDING * spent.len()) as isize;
        self.0.entry(merit).or_default().push((point, spent));
    }

    fn pop(&mut self) -> Option<(Point, BTreeSet<usize>)> {
        let mut best = self.0.last_entry()?;
        if best.get().len() == 1 { best.remove().pop() } else { best.get_mut().pop() }
    }
}

impl Point {
    /// Returns the first end of a call that has not been placed, or `None` if all have.
    fn open_more(&mut self, calls: &[Call]) -> Option<u64> {
        loop {
            let deadline = self.open.iter().map(|&index| calls[index].completed_ns).min();
            let next = calls.get(self.unopened);
            if next.is_none_or(|next| deadline.is_some_and(|it| it < next.invoked_ns)) {
                return deadline;
            }
            self.open.push(self.unopened);
            self.unopened += 1;
        }
    }

    fn has_placed(&self, index: usize) -> bool {
        index < self.unopened && !self.open.contains(&index)
    }

    /// The latest beginning of an acknowledged write that has been placed.
    fn last_write_ns(&self, calls: &[Call]) -> u64 {
        let placed = (0..self.unopened).filter(|&index| self.has_placed(index));
        placed.rev().find_map(|index| calls[index].write_ns()).unwrap_or(0)
    }

    fn after(&self, placed: usize, state: Option<State>) -> Point {
        let open = self.open.iter().copied().filter(|&index| index != placed).collect();
        Point { unopened: self.unopened, open, state: state.unwrap_or(self.state) }
    }
}

impl Held {
    fn values(&mut self) -> &mut [u64] {
        match self {
            Held::Nothing => &mut [],
            Held::String(value) => std::slice::from_mut(value),
            Held::Hash(values) => values,
        }
    }
}

impl Command {
    fn values(&mut self) -> &mut [u64] {
        match self {
            Command::Read => &mut [],
            Command::Put { value, .. } | Command::PutIf { value, .. } => value.values(),
            Command::SetField { value, .. } => std::slice::from_mut(value),
        }
    }

    /// The reply, and the new state if it writes.
    fn apply(self, (in_force, held): State) -> (Reply, Option<State>) {
        match (self, held) {
            (Command::Read, _) => (Reply::Read(in_force, held), None),
            (Command::Put { version, value }, _) if version > in_force || in_force == 0 => {
                (Reply::Written, Some((version, value)))
            }
            (Command::Put { version, value }, _) if (version, value) == (in_force, held) => {
                (Reply::Written, None)
            }
            (Command::Put { .. }, _) => (Reply::Stale, None),
            _ if in_force > 0 => (Reply::Stale, None),
            (Command::PutIf { test: Test::Equals(_), .. }, Held::Hash(_))
            | (Command::PutIf { returns_old: true, .. }, Held::Hash(_))
            | (Command::SetField { .. }, Held::String(_)) => (Reply::WrongType, None),
            (Command::PutIf { test, value, returns_old }, _) => {
                let passes = match test {
                    Test::Always => true,
                    Test::Absent => held == Held::Nothing,
                    Test::Present => held != Held::Nothing,
                    Test::Equals(expected) => held == Held::String(expected),
                };
                let old =
                    if let (Held::String(old), true) = (held, returns_old) { old } else { NIL };
                (Reply::Counted { count: passes.into(), old }, passes.then_some((0, value)))
            }
            (Command::SetField { field, value, overwrites }, _) => {
                let mut fields = if let Held::Hash(fields) = held { fields } else { [NIL; FIELDS] };
                let was_set = std::mem::replace(&mut fields[field], value) != NIL;
                let counts = was_set == (value == NIL);
                let held = if fields == [NIL; FIELDS] { Held::Nothing } else { Held::Hash(fields) };
                let writes = counts || (was_set && overwrites);
                (Reply::Counted { count: counts.into(), old: NIL }, writes.then_some((0, held)))
            }
        }
    }
}
