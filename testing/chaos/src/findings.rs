//! What a trial found, and what that says of each promise.

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Promise {
    WritesLast,
    Linearizable,
    SilentUntilRecovered,
    RefusesPastTheBound,
    Heals,
}

/// One thing that was checked.
#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    /// `None` for what a scenario demands beyond the five promises.
    pub promise: Option<Promise>,
    pub passed: bool,
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Verdict {
    Kept,
    Broken,
    /// Nothing in this trial could tell.
    Untested,
}

impl Promise {
    pub const ALL: [Self; 5] = [
        Self::WritesLast,
        Self::Linearizable,
        Self::SilentUntilRecovered,
        Self::RefusesPastTheBound,
        Self::Heals,
    ];

    pub fn text(self) -> &'static str {
        match self {
            Self::WritesLast => "No acknowledged write is lost",
            Self::Linearizable => "Every register is linearizable",
            Self::SilentUntilRecovered => "A restarted replica is silent until it has recovered",
            Self::RefusesPastTheBound => "Past the bound it refuses, and never guesses",
            Self::Heals => "Shards serve within 10 s of the last fault",
        }
    }

    pub fn verdict(self, findings: &[Finding]) -> Verdict {
        let evidence = findings.iter().filter(|finding| finding.promise == Some(self));
        match evidence.map(|finding| finding.passed).min() {
            Some(true) => Verdict::Kept,
            Some(false) => Verdict::Broken,
            None => Verdict::Untested,
        }
    }
}

impl Finding {
    pub fn new(promise: impl Into<Option<Promise>>, passed: bool, text: impl Into<String>) -> Self {
        Self { promise: promise.into(), passed, text: text.into() }
    }

    /// `LOST` is no wrong answer, so the checker lets it pass. But nothing excuses it.
    pub fn of_losses(requests: usize) -> Option<Self> {
        let text = format!("{requests} requests got LOST");
        (requests > 0).then(|| Self::new(Promise::WritesLast, false, text))
    }

    /// What the checker's verdict means for the first two promises.
    pub fn of_history(history: &pawl_check::Verdict, corrupt_replies: usize) -> Vec<Self> {
        let sound = history.is_linearizable();
        let mut findings = vec![Self::new(Promise::Linearizable, sound, history.to_string())];
        if corrupt_replies > 0 {
            let text = format!("{corrupt_replies} replies held what nobody wrote");
            findings.push(Self::new(Promise::Linearizable, false, text));
        }
        if history.counterexamples.iter().any(pawl_check::Counterexample::loses_a_write) {
            let text = "an answer ignored a write that had been acknowledged";
            findings.push(Self::new(Promise::WritesLast, false, text));
        } else if sound {
            let text = "every read returned the last acknowledged write or a newer one";
            findings.push(Self::new(Promise::WritesLast, true, text));
        }
        findings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_lost_register_breaks_the_first_promise_though_no_answer_was_wrong() {
        let verdict = |lost| {
            let sound = Finding::new(Promise::WritesLast, true, "every read was right");
            let findings = Vec::from_iter([sound].into_iter().chain(Finding::of_losses(lost)));
            Promise::WritesLast.verdict(&findings)
        };
        assert_eq!([0, 1].map(verdict), [Verdict::Kept, Verdict::Broken]);
    }
}
