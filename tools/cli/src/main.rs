//! The `pawl` program. Each command's arguments, help and work are in the module that it names.

mod dev;
mod plan;
mod proxy;
mod recorded;
mod registers;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};
use pawl_operator::output::{self, eprintln};
use pawl_operator::{
    NoConsent, add, certificate, command_log, encrypt_keys, erase, init, keep, lost, observer,
    readmit, rebalance, replace, require_format, reset, resume, retire, rotate_keys, salvage,
    status, stop, user,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(name = "pawl", about, version = pawl_node::VERSION.as_str())]
#[command(after_help = "To try it, run `pawl dev`. For more on a command, `pawl help COMMAND`.
The words that these texts use are explained in docs/glossary.md, in Pawl's source.")]
enum Command {
    Dev(dev::Args),
    #[command(flatten)]
    Registers(registers::Command),
    /// Make a new cluster's keys, its signed manifest, and a folder for each node
    Plan(pawl_plan::PlanArgs),
    Node(pawl_node::Args),
    Proxy(proxy::Args),
    Init(init::Args),
    Status(status::Args),
    Lost(lost::Args),
    History(command_log::list::Args),
    Stop(stop::Args),
    Resume(resume::Args),
    Salvage(salvage::Args),
    Readmit(readmit::Args),
    Add(add::Args),
    Rebalance(rebalance::Args),
    Retire(retire::Args),
    Replace(replace::Args),
    Keep(keep::Args),
    Reset(reset::Args),
    Erase(erase::Args),
    RequireFormat(require_format::Args),
    #[command(subcommand)]
    User(user::Command),
    Observer(observer::Args),
    Certificate(certificate::Args),
    RotateKeys(rotate_keys::Args),
    EncryptKeys(encrypt_keys::Args),

    Bench(Box<pawl_load::Args>),
    Check(pawl_check::Args),
    Chaos(pawl_chaos::Args),
    /// Print a script that lets a shell complete these commands
    Completions {
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    pawl_node::forbid_core_dumps();
    pawl_trust::use_built_in_resolver();
    let mut syntax = Command::command();
    let matches = syntax.get_matches_mut();
    let command = Command::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    let is_get = matches!(command, Command::Registers(registers::Command::Get(_)));
    let outcome = match recorded::invocation(&syntax, &matches) {
        Some((dir, invocation)) => command_log::record(&dir, invocation, || run(command)),
        None => run(command),
    };
    outcome.unwrap_or_else(|error| {
        if error.is::<NoConsent>() {
            eprintln!("{error}");
            return ExitCode::from(2);
        }
        if error.is::<user::Unconcluded>() {
            eprintln!("{error}");
            return ExitCode::from(3);
        }
        eprintln!("error: {error:#}");
        // A script must be able to tell a write that may take effect from one that was refused, and a
        // read that failed from one that found no value.
        let is_unknown = matches!(error.downcast_ref(), Some(pawl_resp::Refusal::Uncertain(_)))
            || (is_get && !error.is::<registers::NoValue>());
        if is_unknown { ExitCode::from(3) } else { ExitCode::FAILURE }
    })
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        // Its terminal may be gone by the end, and its exit code says whether the data was kept.
        Command::Dev(args) => return dev::run(&args).map(|()| ExitCode::SUCCESS),
        Command::Registers(command) => return command.run().map(|()| ExitCode::SUCCESS),
        Command::Plan(args) => plan::run(&args)?,
        Command::Node(args) => pawl_node::run(&args)?,
        Command::Proxy(args) => proxy::run(&args)?,
        Command::Init(args) => init::run(&args)?,
        Command::Status(args) => return status::run(&args),
        Command::Lost(args) => lost::run(&args, registers::as_json)?,
        Command::History(args) => command_log::list::run(&args)?,
        Command::Stop(args) => stop::run(&args)?,
        Command::Resume(args) => resume::run(&args)?,
        Command::Salvage(args) => salvage::run(&args)?,
        Command::Readmit(args) => readmit::run(&args)?,
        Command::Add(args) => add::run(&args)?,
        Command::Rebalance(args) => rebalance::run(&args)?,
        Command::Retire(args) => retire::run(&args)?,
        Command::Replace(args) => replace::run(&args)?,
        Command::Keep(args) => keep::run(&args)?,
        Command::Erase(args) => erase::run(&args)?,
        Command::Reset(args) => reset::run(&args)?,
        Command::RequireFormat(args) => require_format::run(&args)?,
        Command::User(command) => user::run(command)?,
        Command::Observer(args) => observer::run(&args)?,
        Command::Certificate(args) => certificate::run(&args)?,
        Command::RotateKeys(args) => rotate_keys::run(&args)?,
        Command::EncryptKeys(args) => encrypt_keys::run(&args)?,
        Command::Bench(args) => return pawl_load::run(*args),
        Command::Check(args) => return pawl_check::run(args),
        Command::Chaos(args) => return pawl_chaos::run(args),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "pawl", &mut script);
            output::print(format_args!("{}", String::from_utf8(script)?));
        }
    }
    output::require_whole("All else was done")?;
    Ok(ExitCode::SUCCESS)
}

#[test]
fn the_command_line_is_well_formed() {
    Command::command().debug_assert();
}
