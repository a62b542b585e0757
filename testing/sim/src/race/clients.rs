//! What the clients of a race send, and the verdict on what they were told.

use std::collections::BTreeMap;

use pawl_check::NIL;
use pawl_check::changes::{Call, Command, FIELDS, Held, Reply, Test, is_linearizable};
use pawl_core::{Failure, Key, Micros, Operation, Outcome, Ticket, Write};

use super::{Deletes, MILLISECOND, Race, Tally, Upset};
use crate::Dice;
use crate::calls::{command_of, reply_of};

pub struct Clients {
    /// Requests begin together, this often.
    beat: Micros,
    families: Vec<Family>,
    deletes: Option<Deletes>,
    /// Requests that began earlier are left out of the tally, though their answers are checked.
    pub excused_until: Micros,
    /// By ticket.
    requests: Vec<Request>,
}

/// The writes that a register gets.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Family {
    /// Rival values for a version, which rises with each beat.
    Versioned,
    Conditional,
    Hash,
    Plain,
    /// Plain writes, until a version comes. There is a new register every few beats.
    Fresh,
}

struct Request {
    family: Family,
    key: String,
    command: Command,
    began: Micros,
    end: Option<(Micros, Outcome)>,
}

impl Clients {
    pub fn new(race: Race) -> Clients {
        use Family::*;
        let beat = (25 + 3 * Micros::from(race.round_trip_ms)) * MILLISECOND;
        let families = match (race.only, race.upset) {
            (Some(family), _) => vec![family],
            // Only a very hot register suffers from having two coordinators.
            (_, Upset::Stall) => vec![Conditional],
            _ => vec![Versioned, Conditional, Hash, Plain, Fresh],
        };
        Clients { beat, families, deletes: race.deletes, excused_until: 0, requests: Vec::new() }
    }

    pub fn begin(&mut self, now: Micros, dice: &mut Dice) -> (Ticket, Operation) {
        use Family::*;
        let (ticket, beat) = (self.requests.len() as Ticket, now / self.beat + 1);
        let (family, number) = (dice.pick(&self.families), ticket + 1);
        let value = Held::String(number);
        let command = match family {
            _ if dice.chance(0.25) => Command::Read,
            Versioned => Command::Put { version: beat, value },
            Fresh if dice.chance(0.25) => Command::Put { version: beat, value },
            Plain if self.deletes.is_some() && dice.chance(0.3) => {
                Command::Put { version: 0, value: Held::Nothing }
            }
            Plain | Fresh => Command::Put { version: 0, value },
            Conditional => {
                let tests =
                    [(Test::Always, value), (Test::Absent, value), (Test::Present, Held::Nothing)];
                let (test, value) = dice.pick(&tests);
                Command::PutIf { test, value, returns_old: true }
            }
            Hash => {
                let (field, value) = (dice.below(FIELDS), dice.pick(&[number, number, NIL]));
                Command::SetField { field, value, overwrites: true }
            }
        };
        let key = match family {
            Fresh => format!("Fresh{}", beat / 3),
            Plain if self.deletes == Some(Deletes::OfNewKeys) => format!("Plain{beat}"),
            _ => format!("{family:?}0"),
        };
        let operation = if command == Command::Read {
            Operation::Read { key: Key::new(key.as_bytes()) }
        } else {
            let (version, command) = command_of(command, 8);
            Write::of(key.as_bytes(), version, command).into()
        };
        self.requests.push(Request { family, key, command, began: now, end: None });
        (ticket, operation)
    }

    /// Gives the time until that client's next request.
    pub fn end(
        &mut self,
        ticket: Ticket,
        outcome: Outcome,
        now: Micros,
        dice: &mut Dice,
    ) -> Micros {
        self.requests[ticket as usize].end = Some((now, outcome));
        self.beat - now % self.beat + dice.span(self.beat / 4)
    }

    pub fn are_waiting(&self) -> bool {
        self.requests.iter().any(|request| request.end.is_none())
    }

    /// # Panics
    /// If a register is not linearizable.
    pub fn judge(self, seed: u64, tally: &mut Tally) {
        let mut registers = BTreeMap::<String, Vec<Call>>::new();
        for Request { family, key, command, began, end } in self.requests {
            let (ended, outcome) = end.expect("every request has ended");
            let kind = match command {
                Command::Read => "read",
                Command::Put { version: 1.., .. } => "versioned write",
                _ => "write",
            };
            let counts = began >= self.excused_until;
            if counts && let Outcome::Failed(failure) = outcome {
                let name = format!("{failure:?}: {kind} of a {family:?} register");
                tally.failures.entry(name).or_default().push(seed);
            }
            tally.times.extend((counts && command != Command::Read).then_some(ended - began));
            let reply = match outcome {
                Outcome::Failed(Failure::Uncertain) => Reply::Uncertain,
                Outcome::Failed(_) => Reply::Refused,
                Outcome::Stale { .. } => Reply::Stale,
                _ => reply_of(&outcome),
            };
            let call = Call { command, reply, invoked_ns: began, completed_ns: ended };
            registers.entry(key).or_default().push(call);
        }
        for (key, calls) in registers {
            let verdict = is_linearizable(&calls);
            assert_ne!(verdict, Some(false), "{key} is not linearizable in seed {seed}");
            tally.unchecked += usize::from(verdict.is_none());
        }
    }
}
