//! The question that a command asks once it has shown what it will do.

use std::io::{self, IsTerminal, Write};

use anstream::{print, println};

/// `yes` is the flag. With neither that nor a terminal, the answer is no.
pub(crate) fn is_given(yes: bool, purpose: &str) -> io::Result<bool> {
    let mut answer = String::new();
    if !yes && io::stdin().is_terminal() {
        print!("Type yes to {purpose}: ");
        io::stdout().flush()?;
        io::stdin().read_line(&mut answer)?;
    }
    let is_given = yes || answer.trim() == "yes";
    if !is_given {
        println!("Nothing was changed. To go ahead, run this again with --yes.");
    }
    Ok(is_given)
}
