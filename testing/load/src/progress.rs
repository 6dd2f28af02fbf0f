//! Progress on standard error: a bar on a terminal, and otherwise a line every 10 seconds.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};

const LINE_INTERVAL: Duration = Duration::from_secs(10);

pub struct Progress {
    bar: ProgressBar,
    last_line_time: Instant,
}

impl Progress {
    /// `length` is `None` if the end is not known in advance.
    pub fn new(title: String, length: Option<u64>) -> Self {
        let (bar, template) = match length {
            Some(length) => (ProgressBar::new(length), "{prefix} {bar:20} {pos}/{len} {wide_msg}"),
            None => (ProgressBar::no_length(), "{prefix} {pos} {wide_msg}"),
        };
        let style = ProgressStyle::with_template(template).expect("the template is valid");
        Self { bar: bar.with_style(style).with_prefix(title), last_line_time: Instant::now() }
    }

    pub fn set_position(&mut self, position: u64, message: String) {
        if self.bar.is_hidden() && self.last_line_time.elapsed() >= LINE_INTERVAL {
            self.last_line_time = Instant::now();
            let length = self.bar.length().map_or(String::new(), |length| format!("/{length}"));
            eprintln!("{} {position}{length} {message}", self.bar.prefix());
        }
        self.bar.set_position(position);
        self.bar.set_message(message);
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
