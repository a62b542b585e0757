//! What to ask for and how often. `testing/workloads/customer.toml` explains each setting.

use std::collections::HashSet;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::value;

/// Every key begins with this and a merchant's number in braces. It is not a setting, because the
/// load's versions are so high that a real register could never be written again after one.
pub(crate) const KEY_PREFIX: &str = "bench:";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub merchants: u32,
    pub connections: usize,
    pub reads_per_s: f64,
    pub writes_per_s: f64,
    pub zipf: f64,
    pub whole_merchant_share: f64,
    pub delete_share: f64,
    pub hot_read_share: f64,
    pub hot_writes_per_s: f64,
    pub rotations_per_s: f64,
    pub registers: Vec<Register>,
    pub phases: Vec<Phase>,
}

/// A departure from the workload, which lasts until the next phase begins.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Phase {
    pub from_s: f64,
    pub rate_factor: f64,
    pub zipf: Option<f64>,
    pub hot_merchants: Vec<u32>,
    pub hot_share: f64,
    /// Over so many seconds from `from_s`, each instance of the library is replaced by a new one.
    pub restart_over_s: Option<f64>,
}

/// One of the registers that every merchant has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Register {
    pub name: String,
    pub weight: u32,
    /// The smallest and the largest value.
    pub bytes: [usize; 2],
    pub versioned: bool,
    /// If there are any, it is a hash.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fields: Vec<String>,
}

impl Register {
    pub(crate) fn is_hash(&self) -> bool {
        !self.fields.is_empty()
    }

    /// Gives each field a part of one value, so that a torn hash is no write's value.
    pub(crate) fn split<'a>(
        &'a self,
        value: &'a [u8],
    ) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        let start = |place| place * value.len() / self.fields.len();
        let fields = self.fields.iter().enumerate();
        fields.map(move |(place, name)| (name.as_bytes(), &value[start(place)..start(place + 1)]))
    }

    /// Undoes [`Register::split`], in any order. `None` unless these are just its fields.
    pub(crate) fn join(&self, found: &[(&[u8], &[u8])]) -> Option<Vec<u8>> {
        let part = |name: &String| found.iter().find(|it| it.0 == name.as_bytes()).map(|it| it.1);
        let parts: Vec<_> = self.fields.iter().map(part).collect::<Option<_>>()?;
        (parts.len() == found.len()).then(|| parts.concat())
    }
}

impl Default for Workload {
    /// The customer's.
    fn default() -> Self {
        Self::parse("").expect("the built-in workload is valid")
    }
}

impl Default for Phase {
    /// Changes nothing.
    fn default() -> Self {
        Self {
            from_s: 0.0,
            rate_factor: 1.0,
            zipf: None,
            hot_merchants: Vec::new(),
            hot_share: 0.0,
            restart_over_s: None,
        }
    }
}

impl Workload {
    /// Reads a file of changes to the customer's workload.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read = || Self::parse(&std::fs::read_to_string(path)?);
        read().with_context(|| format!("cannot use the workload {}", path.display()))
    }

    pub fn requests_per_s(&self) -> f64 {
        self.reads_per_s + self.writes_per_s + self.hot_writes_per_s + self.rotations_per_s
    }

    /// Keeps the mix and changes the total.
    pub fn set_requests_per_s(&mut self, total: f64) {
        let factor = total / self.requests_per_s();
        self.reads_per_s *= factor;
        self.writes_per_s *= factor;
        self.hot_writes_per_s *= factor;
        self.rotations_per_s *= factor;
    }

    /// How many registers there are. Histories number them from 0, merchant by merchant.
    pub fn keys(&self) -> u32 {
        self.merchants * self.keys_per_merchant()
    }

    pub fn key_name(&self, key: u32) -> String {
        let mut name = Vec::new();
        self.put_key_name(key, &mut name);
        String::from_utf8(name).expect("it is made of strings")
    }

    pub(crate) fn put_key_name(&self, key: u32, out: &mut Vec<u8>) {
        let merchant = key / self.keys_per_merchant();
        write!(out, "{KEY_PREFIX}{{{merchant}}}:{}", self.register(key).name)
            .expect("a vector takes every write");
    }

    pub(crate) fn keys_per_merchant(&self) -> u32 {
        self.registers.len() as u32
    }

    pub(crate) fn register(&self, key: u32) -> &Register {
        &self.registers[key as usize % self.registers.len()]
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        let keys = self.merchants.checked_mul(self.keys_per_merchant());
        ensure!(keys.is_some_and(|keys| keys > 0), "there must be 1 to {} registers", u32::MAX);
        ensure!(self.connections > 0, "there must be a connection");
        let rates =
            [self.reads_per_s, self.writes_per_s, self.hot_writes_per_s, self.rotations_per_s];
        let usable = |number: f64| number.is_finite() && number >= 0.0;
        ensure!(rates.into_iter().all(usable), "a rate must be 0 or more");
        ensure!(usable(self.zipf), "`zipf` must be 0 or more");
        let shares = [self.whole_merchant_share, self.delete_share, self.hot_read_share];
        ensure!(shares.iter().all(|share| (0.0..=1.0).contains(share)), "a share must be 0 to 1");
        ensure!(self.registers.iter().any(|r| r.weight > 0), "some register needs a weight");
        for Register { name, bytes: [least, most], fields, .. } in &self.registers {
            ensure!(
                HashSet::<_>::from_iter(fields).len() == fields.len(),
                "{name} has a field twice"
            );
            ensure!(
                value::MIN_BYTES <= *least && least <= most,
                "the sizes of {name} must be in order and at least {} bytes",
                value::MIN_BYTES
            );
        }
        ensure!(
            self.whole_merchant_share == 0.0 || !self.registers.iter().any(Register::is_hash),
            "`whole_merchant_share` must be 0 if a register has fields, since MGET reads no hash"
        );
        ensure!(self.phases.is_sorted_by_key(|it| it.from_s), "the phases must be in order");
        for phase in &self.phases {
            let Phase { from_s, rate_factor, zipf, hot_merchants, hot_share, restart_over_s } =
                phase;
            let numbers = [
                *from_s,
                *rate_factor,
                zipf.unwrap_or_default(),
                restart_over_s.unwrap_or_default(),
            ];
            ensure!(numbers.into_iter().all(usable), "a phase's numbers must be 0 or more");
            ensure!((0.0..=1.0).contains(hot_share), "a share must be 0 to 1");
            ensure!(
                hot_merchants.is_empty() == (*hot_share == 0.0),
                "a phase must have both `hot_merchants` and `hot_share`, or neither"
            );
            ensure!(
                hot_merchants.iter().all(|&merchant| merchant < self.merchants),
                "a hot merchant's number must be below {}",
                self.merchants
            );
        }
        Ok(())
    }

    fn parse(changes: &str) -> anyhow::Result<Self> {
        // A link, since `cargo package` takes only what is in the crate's folder.
        let mut settings: toml::Table = include_str!("customer.toml").parse()?;
        settings.extend(changes.parse::<toml::Table>()?);
        let workload: Self = settings.try_into()?;
        workload.validate()?;
        Ok(workload)
    }
}

/// Whether some workload could have written this key.
pub(crate) fn is_own_key(key: &[u8]) -> bool {
    let Some([b'{', rest @ ..]) = key.strip_prefix(KEY_PREFIX.as_bytes()) else { return false };
    let digits = rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
    digits > 0 && rest[digits..].starts_with(b"}:")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_shipped_workload_loads() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../workloads");
        for file in folder.read_dir().unwrap() {
            Workload::load(&file.unwrap().path()).unwrap();
        }
    }

    #[test]
    fn a_file_changes_only_what_it_names() {
        let workload = Workload::parse("merchants = 50").unwrap();
        assert_eq!(workload, Workload { merchants: 50, ..Workload::default() });
        let mut name = Vec::new();
        workload.put_key_name(42 * 3 + 2, &mut name);
        assert_eq!(name, b"bench:{42}:fence");
    }

    #[test]
    fn no_register_name_leads_out_of_the_loads_keys_or_the_merchants_slot() {
        let mut workload = Workload::default();
        for name in ["", "{acme}", "\r\nm:{42}:fence"] {
            workload.registers[0].name = name.into();
            let mut key = Vec::new();
            workload.put_key_name(42 * 3, &mut key);
            assert!(is_own_key(&key));
            assert_eq!(pawl_resp::slot(&key), pawl_resp::slot(b"m:{42}:fence"));
        }
        for other in ["m:{42}:fence", "bench:", "bench:press", "bench:{}:a", "bench:{4a}:a"] {
            assert!(!is_own_key(other.as_bytes()), "{other}");
        }
    }

    #[test]
    fn a_torn_hash_is_no_writes_value() {
        let fields = ["a", "b", "c"].map(String::from).into();
        let register = Register { fields, ..Workload::default().registers[0].clone() };
        let (mut old, mut new) = (Vec::new(), Vec::new());
        value::make(7, 1, 100, &mut old);
        value::make(7, 2, 100, &mut new);
        let identify = |found: &[_]| value::identify(7, &register.join(found)?, &mut Vec::new());
        let [old, new] = [&old, &new].map(|value| Vec::from_iter(register.split(value)));
        assert_eq!(identify(&[new[2], new[0], new[1]]), Some(2));
        assert_eq!(identify(&[new[0], new[1], old[2]]), None);
        assert_eq!(identify(&new[..2]), None);
    }

    #[test]
    fn mistakes_are_refused() {
        for text in ["merchant = 5", "merchants = 0", "delete_share = 2.0", "registers = []"] {
            assert!(Workload::parse(text).is_err(), "{text}");
        }
        for phases in [
            "{ from_s = 2 }, { from_s = 1 }",
            "{ rate_factor = -1 }",
            "{ restart_over_s = -1 }",
            "{ hot_share = 0.5 }",
            "{ hot_share = 0.5, hot_merchants = [666_667] }",
        ] {
            assert!(Workload::parse(&format!("phases = [{phases}]")).is_err(), "{phases}");
        }
    }
}
