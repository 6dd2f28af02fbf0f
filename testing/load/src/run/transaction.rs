//! An interactive transaction of three requests: `BEGIN`, the writes, and `COMMIT`.

use super::worker::{Request, Worker};
use crate::client::Failure;
use crate::client::hrana::{
    Statement, StatementResult, decode_stream_results, encode_stream_request,
};
use crate::data::ledger::Effect;

/// Returns the results of `writes`, or the failure and its effect on the database.
pub async fn execute_transaction(
    worker: &Worker,
    request: &mut Request,
    writes: &[Statement<'_>],
) -> Result<Vec<StatementResult>, (Failure, Effect)> {
    let database = worker.run.dataset.get_database(request.database);
    let mut baton = None;
    let mut execute = async |statements: &[Statement<'_>], is_last| {
        let body = encode_stream_request(baton.as_deref(), statements, is_last);
        let body = worker.client.post_pipeline(&mut request.route, database, body).await?;
        let results;
        (baton, results) = decode_stream_results(&body, statements.len())?;
        results
    };
    let create_statements = |sql| [Statement::new(sql, Vec::new())];
    let results = match execute(&create_statements("BEGIN IMMEDIATE"), false).await {
        Ok(_) => execute(writes, false).await,
        Err(failure) => Err(failure),
    };
    match results {
        Ok(results) => {
            execute(&create_statements("COMMIT"), true).await.map_err(Failure::pair_with_effect)?;
            Ok(results)
        }
        Err(failure) => {
            // Closing the stream releases the write lock. Otherwise a timeout does.
            drop(execute(&[], true).await);
            Err((failure, Effect::NotApplied))
        }
    }
}
