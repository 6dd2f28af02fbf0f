use std::pin::Pin;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use pin_project_lite::pin_project;

pin_project! {
    /// Unlike an `async fn`, it holds one copy of `future` and not two. Most futures are ready at once, so it
    /// starts its timer only when `future` has to wait.
    pub(crate) struct Timeout<F, S> {
        #[pin]
        pub future: F,
        pub start_timer: S,
        pub timer: Option<BoxFuture<'static, ()>>,
    }
}

impl<F: Future, S: FnMut() -> BoxFuture<'static, ()>> Future for Timeout<F, S> {
    type Output = Option<F::Output>;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        let this = self.project();
        if let Poll::Ready(output) = this.future.poll(context) {
            return Poll::Ready(Some(output));
        }
        this.timer.get_or_insert_with(this.start_timer).as_mut().poll(context).map(|()| None)
    }
}
