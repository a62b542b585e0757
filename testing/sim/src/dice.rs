//! The only source of chance, so that a seed decides a whole run.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;

pub struct Dice(Xoshiro256PlusPlus);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random_bool(probability)
    }

    /// From 0 up to 1.
    pub fn fraction(&mut self) -> f64 {
        self.0.random()
    }

    /// From 1 to `count`.
    pub fn zipf(&mut self, count: u32, exponent: f64) -> u32 {
        self.0.sample(Zipf::new(f64::from(count), exponent).expect("the exponent is positive"))
            as u32
    }

    pub fn below(&mut self, limit: usize) -> usize {
        self.0.random_range(0..limit)
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    /// From 1 to `longest`, with short spans far likelier than an even draw would make them.
    pub fn span(&mut self, longest: u64) -> u64 {
        let scale = longest >> self.below(8);
        self.0.random_range(1..=scale.max(1))
    }

    /// `count` distinct nodes of the first `nodes`.
    pub fn nodes(&mut self, count: usize, nodes: usize) -> Vec<u16> {
        let mut all: Vec<u16> = (0..nodes as u16).collect();
        all.shuffle(&mut self.0);
        all.truncate(count);
        all
    }

    pub fn entropy(&mut self) -> u128 {
        self.0.random()
    }
}
