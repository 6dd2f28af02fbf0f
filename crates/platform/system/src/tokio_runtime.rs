use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

/// A tokio runtime that may be dropped on any thread, including its own.
pub struct TokioRuntime {
    pub handle: Handle,
    runtime: Option<Runtime>,
}

impl TokioRuntime {
    pub fn build(builder: &mut Builder) -> io::Result<Self> {
        let runtime = builder.enable_all().build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }

    /// Runs the I/O driver of a runtime without threads on the calling thread, until `future` completes.
    pub fn drive_until(&self, future: impl Future<Output = ()>) {
        self.runtime.as_ref().expect("only `drop` takes the runtime").block_on(future);
    }
}

impl Drop for TokioRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
