//! A trial's outcome: as text, as JSON, and as one HTML page that needs no other file.

mod setting;
mod timeline;

use std::path::{Path, PathBuf};
use std::{fmt, fs};

use anyhow::Context;
use serde::Serialize;

pub use self::setting::Setting;
pub use self::timeline::Timeline;
use crate::findings::{Finding, Promise, Verdict};

/// A long random run repeats the same checks, which would bury the rest.
const PASSES_PRINTED: usize = 4;
/// What a scenario demands for itself is mostly figures that somebody wants.
const OTHER_PASSES_PRINTED: usize = 16;

#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    setting: Setting,
    pub passed: bool,
    promises: Vec<Judged>,
    findings: Vec<Finding>,
    history: pawl_check::Verdict,
    #[serde(flatten)]
    timeline: Timeline,
}

#[derive(Serialize)]
struct Judged {
    promise: Promise,
    text: &'static str,
    verdict: Verdict,
}

impl Report {
    pub fn new(
        setting: Setting,
        findings: Vec<Finding>,
        history: pawl_check::Verdict,
        timeline: Timeline,
    ) -> Self {
        let judge = |promise: Promise| Judged {
            promise,
            text: promise.text(),
            verdict: promise.verdict(&findings),
        };
        let promises = Promise::ALL.map(judge).into();
        let passed = findings.iter().all(|finding| finding.passed);
        Self { setting, passed, promises, findings, history, timeline }
    }

    /// Writes the JSON and the page into `folder`, and returns the page's path.
    pub fn save(&self, folder: &Path) -> anyhow::Result<PathBuf> {
        let json = serde_json::to_string(self)?;
        let page = include_str!("page.html")
            .replace("/* STYLE */", include_str!("page.css"))
            .replace("/* SCRIPT */", include_str!("page.js"))
            // A node's words are quoted in findings, and must not be able to end the script.
            .replace("/* REPORT */", &json.replace('<', "\\u003c"));
        let path = folder.join(self.setting.file_stem()).with_extension("html");
        fs::create_dir_all(folder)
            .and_then(|()| fs::write(path.with_extension("json"), json))
            .and_then(|()| fs::write(&path, page))
            .with_context(|| format!("cannot write a report in {}", folder.display()))?;
        Ok(path)
    }

    fn evidence(&self, f: &mut fmt::Formatter<'_>, promise: Option<Promise>) -> fmt::Result {
        let findings = self.findings.iter().filter(|finding| finding.promise == promise);
        let (passes, misses): (Vec<_>, Vec<_>) = findings.partition(|finding| finding.passed);
        for miss in misses {
            writeln!(f, "            FAILED: {}", miss.text.replace('\n', "\n            "))?;
        }
        let most = if promise.is_some() { PASSES_PRINTED } else { OTHER_PASSES_PRINTED };
        for pass in passes.iter().take(most) {
            writeln!(f, "            {}", pass.text)?;
        }
        match passes.len().saturating_sub(most) {
            0 => Ok(()),
            more => writeln!(f, "            and {more} more that passed"),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} {}", if self.passed { "PASSED" } else { "FAILED" }, self.setting)?;
        for Judged { promise, text, verdict } in &self.promises {
            let verdict = match verdict {
                Verdict::Kept => "kept",
                Verdict::Broken => "BROKEN",
                Verdict::Untested => "untested",
            };
            writeln!(f, "  {verdict:<8}  {text}")?;
            self.evidence(f, Some(*promise))?;
        }
        if self.findings.iter().any(|finding| finding.promise.is_none()) {
            writeln!(f, "  also")?;
        }
        self.evidence(f, None)
    }
}
