//! A replica that is known to hold everything it has ever helped to complete.

use super::Context;
use super::rebuild::Rebuild;
use super::transfer::{Arrival, Progress, Target, Transfer};
use crate::register::Register;
use crate::table::Table;
use crate::time::is_due;
use crate::{
    Answer, Entry, Epoch, Exposure, Incarnation, Key, Log, Micros, NodeId, Position, Record,
    Refusal, Report, Request, RoundId, ShardId, Source, Tag,
};

/// How often a replica compares itself with one of the others, to pick up writes that it missed.
const CATCH_UP_INTERVAL: Micros = 5_000_000;

#[derive(Clone, Hash)]
pub(super) struct Serving {
    epoch: Epoch,
    table: Table,
    /// The last position that this replica appended at.
    logged: Position,
    pub at_quota: bool,
    catch_up: Option<Transfer>,
    catch_up_at: Option<Micros>,
    catch_ups: usize,
}

impl Serving {
    /// All of `table` must be on disk.
    pub fn new(epoch: Epoch, table: Table) -> Serving {
        Serving {
            epoch,
            table,
            logged: 0,
            at_quota: false,
            catch_up: None,
            catch_up_at: None,
            catch_ups: 0,
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn table(&self) -> &Table {
        &self.table
    }

    /// The answer may leave once the log is durable up to the position returned with it.
    pub fn answer(
        &mut self,
        request: Request,
        shard: ShardId,
        me: Incarnation,
        log: &dyn Log,
    ) -> Result<(Epoch, Answer, Position), Refusal> {
        let mut after = 0;
        let answer = match request {
            Request::Store { epoch, .. } | Request::Confirm { epoch, .. }
                if epoch != self.epoch =>
            {
                return Err(Refusal::Outdated);
            }
            // An earlier incarnation's store may have been lost with its memory.
            Request::Confirm { incarnation: Some(stored), .. } if stored != me => {
                return Err(Refusal::Outdated);
            }
            Request::Query { .. } | Request::Store { .. } if log.is_backlogged() => {
                return Err(Refusal::Backlogged);
            }
            Request::Read { key, have } => self.read(&key, have),
            Request::Query { key, version, size_bytes } => self.query(&key, version, size_bytes),
            Request::Store { record, .. } => {
                after = self.keep(&record, false, shard, log).position_for(record.tag());
                Answer::Stored { incarnation: me }
            }
            Request::Confirm { key, confirmation, .. } => {
                if Tag::of(self.table.newest(&key)) < confirmation.tag {
                    return Err(Refusal::Outdated);
                }
                if let Some(confirmations) = self.table.confirmations(&key) {
                    confirmations.add(confirmation);
                }
                Answer::Confirmed
            }
            Request::List { bucket, after } => {
                let (page, more) =
                    self.table.page(bucket, after.as_deref(), self.table.settings().page_keys);
                Answer::Keys {
                    keys: page.iter().map(|register| Key::new(register.key())).collect(),
                    more,
                }
            }
        };
        Ok((self.epoch, answer, after))
    }

    pub fn settle(&mut self, epoch: Epoch, key: &[u8], tag: Tag) {
        if epoch == self.epoch {
            self.table.settle(key, tag);
        }
    }

    pub fn retract(&mut self, key: &[u8], attempt: RoundId) {
        if let Some(confirmations) = self.table.confirmations(key) {
            confirmations.retract(attempt);
        }
    }

    pub fn abandoned(&mut self) -> Vec<(Epoch, Record)> {
        let records = self.table.select_unsettled(Register::sweep);
        records.into_iter().map(|record| (self.epoch, record)).collect()
    }

    /// Catches up in the background. Safety does not need it, but it keeps reads to one round.
    pub fn poll(&mut self, peers: &[(NodeId, Report)], context: &mut Context) {
        // Shards start at different points of the interval, so that they do not all go at once.
        let stagger = Micros::from(context.shard) * 37_000 % CATCH_UP_INTERVAL;
        let due = *self.catch_up_at.get_or_insert(context.now.saturating_add(stagger));
        if self.catch_up.is_none() && is_due(due, CATCH_UP_INTERVAL, context.now) {
            self.catch_up_at = Some(context.now.saturating_add(CATCH_UP_INTERVAL));
            self.catch_up = self.choose_peer(peers);
        }
        if self
            .catch_up
            .as_mut()
            .is_some_and(|transfer| transfer.poll(context) != Progress::Running)
        {
            self.catch_up = None;
        }
    }

    pub fn on_page(&mut self, arrival: Arrival) {
        if let Some(mut transfer) = self.catch_up.take() {
            transfer.on_page(arrival, self);
            self.catch_up = Some(transfer);
        }
    }

    pub fn dismantle(&mut self) -> Rebuild {
        Rebuild::new(self.table.take(), self.logged)
    }

    fn read(&self, key: &[u8], have: Tag) -> Answer {
        let Some(register) = self.table.get(key) else {
            return Answer::Read { exposed: Exposure::default(), settled: None, unsettled: None };
        };
        let exposed = register.exposed();
        let settled = register.settled().filter(|record| record.tag() > have).cloned();
        let highest = exposed.highest();
        let is_needed = highest > have && highest > Tag::of(register.settled());
        let unsettled =
            register.unsettled().iter().find(|record| is_needed && record.tag() >= highest);
        Answer::Read { exposed, settled, unsettled: unsettled.cloned() }
    }

    fn query(&self, key: &[u8], version: u64, size_bytes: u32) -> Answer {
        let register = self.table.get(key);
        let newest = register.map(Register::newest);
        Answer::Newest {
            tag: Tag::of(newest),
            is_settled: register.is_none_or(Register::is_settled),
            has_value: newest.is_some_and(|record| record.value().is_some()),
            no_room: self.at_quota && size_bytes as usize > newest.map_or(0, Record::size_bytes),
            blocker: newest.filter(|record| record.tag().version >= version.max(1)).cloned(),
        }
    }

    fn keep(
        &mut self,
        record: &Record,
        is_settled: bool,
        shard: ShardId,
        log: &dyn Log,
    ) -> &Register {
        let (register, is_newest) = self.table.insert(record, is_settled);
        if is_newest {
            self.logged = log.append(shard, Entry::Keep(record.clone()));
            register.set_position(self.logged);
        }
        register
    }

    fn choose_peer(&mut self, peers: &[(NodeId, Report)]) -> Option<Transfer> {
        let (epoch, digest) = (self.epoch, self.table.digest());
        let differs = |report: &Report| {
            report.standing.serving_epoch() == Some(epoch) && report.digest != digest
        };
        let differing: Vec<_> = peers.iter().filter(|(_, report)| differs(report)).collect();
        self.catch_ups += 1;
        let (peer, _) = differing[self.catch_ups.checked_rem(differing.len())?];
        Some(Transfer::new(*peer, Source::Serving { epoch }, self.table.settings(), 2))
    }
}

impl Target for Serving {
    fn known(&self) -> &Table {
        &self.table
    }

    fn learn(&mut self, record: &Record, is_settled: bool, shard: ShardId, log: &dyn Log) {
        self.keep(record, is_settled, shard, log);
    }
}
