//! The text of one scrape, made from figures that were counted elsewhere.

use std::sync::atomic::AtomicU64;

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

/// What tells one series of a metric from the others.
pub type Labels = Vec<(&'static str, String)>;

/// Every name gets `sheaf_` before it, and a counter's `_total` after it.
pub struct MetricsPage(Registry);

impl MetricsPage {
    pub fn new() -> Self {
        Self(Registry::with_prefix("sheaf"))
    }

    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    pub fn seconds(&mut self, name: &str, help: &str, spent: std::time::Duration) {
        self.0.register(name, help, ConstCounter::new(spent.as_secs_f64()));
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstGauge::new(value as f64));
    }

    pub fn counters(
        &mut self,
        name: &str,
        help: &str,
        series: impl Iterator<Item = (Labels, u64)>,
    ) {
        let family = Family::<Labels, Counter>::default();
        series.for_each(|(labels, value)| _ = family.get_or_create(&labels).inc_by(value));
        self.0.register(name, help, family);
    }

    pub fn gauges(&mut self, name: &str, help: &str, series: impl Iterator<Item = (Labels, f64)>) {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        series.for_each(|(labels, value)| _ = family.get_or_create(&labels).set(value));
        self.0.register(name, help, family);
    }

    pub fn text(&self) -> String {
        let mut text = String::new();
        encode(&mut text, &self.0).expect("a string takes whatever is written to it");
        text
    }
}
