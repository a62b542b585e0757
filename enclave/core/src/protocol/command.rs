//! What a write does to a register, as a pure function of what the register holds.

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashSet;

use crate::{Authorship, Failure, Fields, MAX_VALUE_BYTES, Outcome, Record, Tag};

/// What a register holds, unless it is absent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Value {
    String(Box<[u8]>),
    /// Never empty.
    Hash(Fields),
}

/// Only `Put` may have a version. All the others end as [`Outcome::Changed`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// Replaces whatever is there, of either kind. `None` deletes. It ends as [`Outcome::Written`].
    Put(Option<Value>),
    /// Sets a string or deletes, if the register passes the test. It counts 1 if so.
    PutIf { test: Test, value: Option<Box<[u8]>>, returns_old: bool },
    /// Counts the fields that are new. Unless it `overwrites`, the others keep their values.
    SetFields { fields: Fields, overwrites: bool },
    /// Counts the fields that were there. The register is deleted with its last field.
    DeleteFields(Vec<Box<[u8]>>),
}

/// The condition of a [`Command::PutIf`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Test {
    Always,
    Absent,
    Present,
    Equals(Box<[u8]>),
}

/// A register as clients see it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Contents {
    pub version: u64,
    pub value: Option<Value>,
}

/// What a command has done.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Applied {
    pub outcome: Outcome,
    /// The register must be stored anew, even if its value is the same.
    pub has_written: bool,
}

impl Value {
    /// # Panics
    /// For a bare tag.
    pub fn of(record: &Record) -> Option<Value> {
        let bytes = record.value()?;
        Some(Fields::of(Some(record)).map_or_else(|| Value::String(bytes.into()), Value::Hash))
    }

    /// As it is stored.
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Value::String(bytes) => bytes,
            Value::Hash(fields) => fields.as_bytes(),
        }
    }
}

impl Command {
    pub fn size_bytes(&self) -> usize {
        borsh::object_length(self).expect("it is plain data")
    }

    /// Whether a client may send this with that version.
    pub fn is_well_formed(&self, version: u64) -> bool {
        match self {
            Command::Put(None) => true,
            Command::Put(Some(Value::String(value))) => value.len() <= MAX_VALUE_BYTES,
            Command::Put(Some(Value::Hash(fields))) => !fields.is_empty(),
            // An abandoned "7 to 10 if x" would outrank a completed "7 to 8 if x".
            _ if version > 0 => false,
            Command::PutIf { value, .. } => value.iter().all(|it| it.len() <= MAX_VALUE_BYTES),
            Command::SetFields { .. } | Command::DeleteFields(_) => true,
        }
    }
}

impl Contents {
    /// # Panics
    /// For a bare tag.
    pub fn of(record: Option<&Record>) -> Contents {
        Contents { version: Tag::of(record).version, value: record.and_then(Value::of) }
    }

    /// `tag` gives all but the version.
    pub fn to_record(&self, key: &[u8], tag: Tag, authorship: Authorship) -> Record {
        let tag = Tag { version: self.version, ..tag };
        match &self.value {
            Some(Value::Hash(fields)) => Record::hash(key, tag, fields.as_bytes(), authorship),
            value => Record::written(key, tag, value.as_ref().map(Value::as_bytes), authorship),
        }
    }

    /// Carries out a well-formed command, whose `version` is 0 unless it is a versioned write.
    pub fn apply(&mut self, version: u64, command: &Command) -> Applied {
        let unwritten = |outcome| Applied { outcome, has_written: false };
        if self.version < version.max(1) {
            self.version = version;
            self.change(command).unwrap_or_else(|failure| unwritten(Outcome::Failed(failure)))
        } else if version == self.version && matches!(command, Command::Put(it) if self.holds(it)) {
            unwritten(Outcome::Written { existed: self.value.is_some() })
        } else {
            unwritten(Outcome::Stale { version: self.version })
        }
    }

    fn change(&mut self, command: &Command) -> Result<Applied, Failure> {
        let changed = |count: usize, old, has_written| Applied {
            outcome: Outcome::Changed { count: count as u32, old },
            has_written,
        };
        Ok(match command {
            Command::Put(value) => {
                let existed = std::mem::replace(&mut self.value, value.clone()).is_some();
                Applied { outcome: Outcome::Written { existed }, has_written: true }
            }
            Command::PutIf { test, value, returns_old } => {
                let old = if *returns_old { self.string()?.map(Box::from) } else { None };
                let passes = match test {
                    Test::Always => true,
                    Test::Absent => self.value.is_none(),
                    Test::Present => self.value.is_some(),
                    Test::Equals(expected) => self.string()? == Some(expected),
                };
                if passes {
                    self.value = value.clone().map(Value::String);
                }
                changed(passes.into(), old, passes)
            }
            Command::SetFields { fields, overwrites } => {
                let old = self.fields()?;
                let kept = old.iter().filter(|_| !overwrites);
                let new = Fields::new(old.iter().chain(fields.iter()).chain(kept));
                let added = self.set_fields(new)? - old.len();
                changed(added, None, added > 0 || (*overwrites && !fields.is_empty()))
            }
            Command::DeleteFields(names) => {
                let (old, names) = (self.fields()?, names.iter().map(|name| &**name));
                let names: HashSet<&[u8]> = names.collect();
                let new = Fields::new(old.iter().filter(|field| !names.contains(field.0)));
                let removed = old.len() - self.set_fields(new)?;
                changed(removed, None, removed > 0)
            }
        })
    }

    fn holds(&self, value: &Option<Value>) -> bool {
        match (&self.value, value) {
            (Some(Value::Hash(held)), Some(Value::Hash(given))) => held.is_same_as(given),
            (held, given) => held == given,
        }
    }

    fn string(&self) -> Result<Option<&[u8]>, Failure> {
        match &self.value {
            Some(Value::Hash(_)) => Err(Failure::WrongType),
            value => Ok(value.as_ref().map(Value::as_bytes)),
        }
    }

    fn fields(&self) -> Result<Fields, Failure> {
        match &self.value {
            None => Ok(Fields::default()),
            Some(Value::Hash(fields)) => Ok(fields.clone()),
            Some(Value::String(_)) => Err(Failure::WrongType),
        }
    }

    /// Returns how many there are now.
    fn set_fields(&mut self, fields: Option<Fields>) -> Result<usize, Failure> {
        let fields = fields.ok_or(Failure::HashTooLarge)?;
        let count = fields.len();
        self.value = (count > 0).then_some(Value::Hash(fields));
        Ok(count)
    }
}
