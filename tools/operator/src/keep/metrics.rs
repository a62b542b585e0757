//! The keeper's optional HTTP port. `docs/monitoring.md` says how to read its metrics.

use std::net::TcpListener;
use std::sync::{Arc, Mutex};
use std::{fmt, thread};

use anyhow::Context;
use pawl_core::Micros;
use pawl_metrics::{Exposition, Metrics, Page, seconds};
use pawl_operator_core::Verdict;

#[derive(Clone, Default)]
pub struct Meter {
    pub verdict: Verdict,
    pub spares: usize,
    pub replacements: u64,
    pub failures: u64,
    /// The Unix time at which it last saved a new note.
    pub noted_at: Micros,
}

/// Gives where to put each round's figures.
pub fn serve(address: Option<&str>) -> anyhow::Result<Arc<Mutex<Meter>>> {
    let published = Arc::<Mutex<Meter>>::default();
    let Some(address) = address else { return Ok(published) };
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    let source = Arc::clone(&published);
    let metrics = Metrics::new(move |out| write(&source.lock().expect("no holder panics"), out));
    thread::Builder::new().name("http".into()).spawn(|| {
        pawl_metrics::serve(listener, move |path| match path {
            "/metrics" => metrics.to_page(),
            "/healthz" => Page::alive(),
            _ => Page::not_found("try /metrics or /healthz\n"),
        })
    })?;
    Ok(published)
}

fn write(meter: &Meter, out: &mut Exposition) -> fmt::Result {
    let Verdict { is_cut_off, silent, overdue } = &meter.verdict;
    out.gauge("pawl_keeper_spares", "Spares that answer.")?.is(meter.spares as u64)?;
    out.gauge("pawl_keeper_cut_off", "1 while it sees too little to judge any node.")?
        .is(u64::from(*is_cut_off))?;
    out.gauge("pawl_keeper_silent_nodes", "Nodes that it will replace if they stay silent.")?
        .is(silent.len() as u64)?;
    out.gauge("pawl_keeper_overdue_nodes", "Those that have been silent for long enough.")?
        .is(overdue.len() as u64)?;
    out.counter("pawl_keeper_replacements_total", "Attempts to replace a node.")?
        .by("result", [("replaced", meter.replacements), ("failed", meter.failures)])?;
    out.gauge("pawl_keeper_note_timestamp_seconds", "When it last saved a new note of a disk.")?
        .is(seconds(meter.noted_at))
}
