//! Runs the simulator and the model checker for longer than the tests do.

use std::num::NonZero;
use std::time::Instant;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about)]
struct Args {
    #[command(subcommand)]
    command: Command,
    /// Defaults to one for each core
    #[arg(long, global = true)]
    threads: Option<NonZero<usize>>,
}

#[derive(Subcommand)]
enum Command {
    /// Run a range of seeds, and stop at the first that fails
    Run {
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long, default_value_t = 10_000)]
        seeds: u64,
    },
    /// Run one seed and print every event
    Replay { seed: u64 },
    /// Play seeded chains of writes, commands and outages, and count the hard states that they reach
    Chains {
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long, default_value_t = 10_000)]
        seeds: u64,
    },
    /// Explore every state of one write, some restarts and some reads
    Model(pawl_sim::Case),
    /// Put a crowd of quiet clients through one case, and print what was served in each second
    Crowd(pawl_sim::crowd::Trial),
    /// Have writers race on a few registers, and count the requests that fail though their nodes are well
    Races {
        #[command(flatten)]
        race: pawl_sim::race::Race,
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long, default_value_t = 100)]
        seeds: u64,
    },
}

fn main() {
    let Args { command, threads } = Args::parse();
    let threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let began = Instant::now();
    match command {
        Command::Run { from, seeds } => {
            print!("{}", pawl_sim::sweep(from..from.saturating_add(seeds), threads));
            println!("{seeds} seeds passed in {:.1?} on {threads} threads", began.elapsed());
        }
        Command::Replay { seed } => print!("{}", pawl_sim::simulate(seed, true)),
        Command::Chains { from, seeds } => {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build();
            let chains = || pawl_sim::chains::run(from..from.saturating_add(seeds));
            for (met, count) in pool.expect("threads can be started").install(chains) {
                println!("{count:>9} {met:?}");
            }
            println!("{seeds} seeds passed in {:.1?} on {threads} threads", began.elapsed());
        }
        Command::Crowd(trial) => print!("{}", trial.play()),
        Command::Races { race, from, seeds } => print!("{}", race.play(from..from + seeds)),
        Command::Model(case) => {
            let pawl_sim::Explored { states, depth } = case.check(threads);
            println!("{states} states are safe, to depth {depth}, in {:.1?}", began.elapsed());
        }
    }
}
