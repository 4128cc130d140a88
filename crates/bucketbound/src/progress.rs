//! How long work shows its progress: a bar on a terminal, and now and then a line anywhere else.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

const LINE_EVERY: Duration = Duration::from_secs(5);

/// `unit` is `pos` for things or `bytes` for bytes. It ends when it is dropped.
pub fn bar(label: &'static str, unit: &str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template(&format!("{label} {{wide_bar}} {{{unit}}} {{eta}}"));
    let bar = ProgressBar::new(length).with_style(style.expect("a valid template"));
    if bar.is_hidden() {
        let watched = bar.downgrade();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(LINE_EVERY).await;
                let Some(bar) = watched.upgrade() else { return };
                eprintln!("{label}: {}%", bar.position() * 100 / bar.length().unwrap_or(0).max(1));
            }
        });
    }
    bar
}

/// For work that says how much of it is done, and of how much.
pub fn counting(bar: &ProgressBar) -> impl Fn(u64, u64) {
    |done, total| {
        bar.set_length(total);
        bar.set_position(done);
    }
}
