//! Writes metric families in Prometheus's text format.

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeLabelValue, NoLabelSet};
use prometheus_client::encoding::{EncodeGaugeValue, MetricEncoder, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::Page;
use crate::count::{BOUNDS, Durations};

/// A program's metrics, which are gathered when they are scraped.
pub struct Metrics(Registry);

struct Source<F>(F);

pub struct Exposition<'a>(DescriptorEncoder<'a>);

/// A metric whose samples are still to be written.
pub struct Family<'a>(MetricEncoder<'a>);

impl Metrics {
    pub fn new(gather: impl Fn(&mut Exposition) -> fmt::Result + Send + Sync + 'static) -> Metrics {
        let mut registry = Registry::default();
        registry.register_collector(Box::new(Source(gather)));
        Metrics(registry)
    }

    pub fn to_page(&self) -> Page {
        let mut text = String::new();
        text::encode_registry(&mut text, &self.0).expect("writing to memory succeeds");
        Page::new("text/plain; version=0.0.4; charset=utf-8", text)
    }
}

impl<F: Fn(&mut Exposition) -> fmt::Result + Send + Sync + 'static> Collector for Source<F> {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        self.0(&mut Exposition(encoder))
    }
}

impl<F> fmt::Debug for Source<F> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Source")
    }
}

impl Exposition<'_> {
    pub fn gauge(&mut self, name: &'static str, help: &str) -> Result<Family<'_>, fmt::Error> {
        self.0.encode_descriptor(name, help, None, MetricType::Gauge).map(Family)
    }

    /// `name` ends in `_total`. The library would add that to the samples alone, as OpenMetrics
    /// has it, and `promtool` would then find them undeclared.
    pub fn counter(&mut self, name: &'static str, help: &str) -> Result<Family<'_>, fmt::Error> {
        self.0.encode_descriptor(name, help, None, MetricType::Counter).map(Family)
    }

    /// The sum of several threads' `parts`.
    pub fn histogram<'a>(
        &mut self,
        name: &'static str,
        help: &str,
        parts: impl Iterator<Item = &'a Durations> + Clone,
    ) -> fmt::Result {
        let bounds = BOUNDS.into_iter().map(seconds).chain([f64::INFINITY]);
        let count = |index: usize| parts.clone().map(|part| part.buckets[index].get()).sum();
        let buckets: Vec<(f64, u64)> = bounds.zip((0..).map(count)).collect();
        let total = buckets.iter().map(|(_, count)| count).sum();
        let sum = seconds(parts.map(|part| part.sum_micros.get()).sum());
        let mut encoder = self.0.encode_descriptor(name, help, None, MetricType::Histogram)?;
        encoder.encode_histogram::<NoLabelSet>(sum, total, &buckets, None)
    }
}

impl Family<'_> {
    pub fn is(mut self, value: impl EncodeGaugeValue) -> fmt::Result {
        self.0.encode_gauge(&value)
    }

    pub fn by<L: EncodeLabelValue, V: EncodeGaugeValue>(
        mut self,
        label: &str,
        samples: impl IntoIterator<Item = (L, V)>,
    ) -> fmt::Result {
        samples.into_iter().try_for_each(|(name, value)| self.sample([(label, name)], value))
    }

    pub fn sample<L: EncodeLabelValue, const N: usize>(
        &mut self,
        labels: [(&str, L); N],
        value: impl EncodeGaugeValue,
    ) -> fmt::Result {
        self.0.encode_family(&labels)?.encode_gauge(&value)
    }
}

pub fn seconds(micros: u64) -> f64 {
    micros as f64 / 1e6
}
