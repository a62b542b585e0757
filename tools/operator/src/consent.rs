//! The question that a command asks once it has shown what it will do.

use std::io::{self, IsTerminal};

use crate::output::{self, eprintln};

/// The flags of every command that asks before it acts.
#[derive(Debug, clap::Args)]
pub struct Consent {
    /// Agree without being asked. If this is needed and there is no terminal, the exit code is 2
    #[arg(long)]
    yes: bool,
    /// Only report, and change nothing, even with --yes
    #[arg(long)]
    dry_run: bool,
}

/// An error, so that a script cannot take a command that did nothing for one that succeeded.
#[derive(Debug, thiserror::Error)]
#[error("Nothing was changed. To go ahead, run this again with --yes.")]
pub struct NoConsent;

impl Consent {
    /// Whether the command will go ahead whatever it finds.
    pub fn is_given_already(&self) -> bool {
        self.yes && !self.dry_run
    }

    /// Whether the command cannot go ahead, whatever it finds.
    pub(crate) fn only_reports(&self) -> bool {
        self.dry_run || !(self.yes || io::stdin().is_terminal())
    }

    /// Whether to go ahead. It is false only in a dry run, and a refusal is [`NoConsent`].
    pub fn ask(&self, purpose: &str) -> anyhow::Result<bool> {
        if !self.is_given_already() {
            output::require_whole("Nothing was changed, since nobody has seen the report")?;
        }
        if !self.yes && !self.dry_run && !is_typed(purpose)? {
            return Err(NoConsent.into());
        }
        Ok(self.without_asking())
    }

    /// Whether to go ahead with something that needs no yes. A dry run still must not.
    pub fn without_asking(&self) -> bool {
        if self.dry_run {
            eprintln!("Nothing was changed, since this is a dry run.");
        }
        !self.dry_run
    }
}

/// The question goes to standard error, where it is seen even if the output is piped.
pub(crate) fn is_typed(purpose: &str) -> io::Result<bool> {
    let mut answer = String::new();
    if io::stdin().is_terminal() {
        output::eprint(format_args!("Type yes to {purpose}: "));
        io::stdin().read_line(&mut answer)?;
    }
    Ok(answer.trim() == "yes")
}
