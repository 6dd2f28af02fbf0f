//! An open-loop load generator for Flotilla's public protocol. `testing/load/README.md` is the manual.

mod client;
pub mod data;
mod environment;
mod links;
mod options;
mod progress;
mod report;
mod run;
mod scenarios;
mod setup;
mod verify;

use std::ffi::OsString;
use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

use crate::client::Client;
use crate::data::dataset::{BUSY_GROUP, Dataset, GroupSpec, LARGE_GROUP, WORKLOAD_GROUP};
use crate::environment::Environment;
use crate::options::{Options, Phase};
pub use crate::report::Report;
use crate::report::merge_reports;
use crate::run::Run;
use crate::scenarios::Scenario;

const MAX_UNMEASURED_CONNECTIONS_PER_NODE: usize = 512;

/// Generates load for a Flotilla cluster, measures it, and checks every acknowledged commit.
///
/// The exit status is 1 after a violation, and 2 after any other error.
#[derive(Parser)]
#[command(version, mut_args = |argument: clap::Arg| argument.global(true))]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: Options,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Scenario(Scenario),
    /// Combine the JSON reports of generators that ran together
    Merge {
        #[arg(required = true)]
        reports: Vec<PathBuf>,
    },
}

/// Returns the report that the command produces. Invalid `arguments` end the process.
pub async fn execute_command_line(
    arguments: impl IntoIterator<Item = impl Into<OsString> + Clone>,
) -> Result<Report> {
    let matches = CommandLine::command().get_matches_from(arguments);
    let CommandLine { command, mut options } = CommandLine::from_arg_matches(&matches)?;
    if let Some(path) = &options.run.json {
        // A wrong path is better found before a long run than after it.
        let file = File::options().create(true).append(true).open(path);
        file.with_context(|| format!("cannot write {path:?}"))?;
    }
    let report = match command {
        Command::Merge { reports } => {
            merge_reports(reports.iter().map(|path| Report::load(path)).collect::<Result<_>>()?)?
        }
        Command::Scenario(scenario) => {
            scenario.adjust_options(&mut options)?;
            let report = execute_scenario(&scenario, &options).await?;
            Report { scenario: matches.subcommand_name().unwrap_or_default().to_owned(), ..report }
        }
    };
    if let Some(path) = &options.run.json {
        report.save(path)?;
    }
    Ok(report)
}

async fn execute_scenario(scenario: &Scenario, options: &Options) -> Result<Report> {
    options.validate()?;
    flotilla_system::reserve_descriptors();
    let environment = Environment::start(&options.cluster, scenario.needs_peer_proxies()).await?;
    let result = execute_phases(scenario, options, &environment).await;
    let is_clean = result.as_ref().is_ok_and(|report| report.violations.count == 0);
    if let Some(cluster) = environment.get_local_cluster().filter(|_| !is_clean) {
        cluster.print_logs();
    }
    result
}

async fn execute_phases(
    scenario: &Scenario,
    options: &Options,
    environment: &Environment,
) -> Result<Report> {
    let create_client =
        || Arc::new(Client::new(environment.balancer.clone(), MAX_UNMEASURED_CONNECTIONS_PER_NODE));
    let dataset = Arc::new(prepare_dataset(scenario, options, create_client()).await?);
    if let Scenario::LongTail(tail) = scenario
        && options.run.phases.contains(&Phase::Setup)
    {
        tail.create_databases(options, &create_client()).await?;
    }
    let mut report = Report::default();
    if options.run.phases.contains(&Phase::Run) {
        let run = Run::new(options, scenario, &environment.balancer, &dataset)?;
        scenario.prepare_cluster(options, environment, &create_client(), &dataset).await?;
        if let Some(cluster) = environment.get_local_cluster() {
            links::limit_links(cluster, options).await?;
        }
        report = run.execute(environment, scenario).await?;
        if let Some(cluster) = environment.get_local_cluster() {
            // The final check reads all data, which would take long on limited links.
            cluster.get_store().clear_faults().await?;
        }
        environment
            .list_crashes()
            .into_iter()
            .for_each(|crash| report.violations.add_violation(crash));
    }
    // A failed recovery leaves no node, and the check would wait for each database in turn.
    let has_no_node = environment
        .get_local_cluster()
        .is_some_and(|cluster| cluster.get_started_nodes().is_empty());
    if options.run.phases.contains(&Phase::Verify) && !(has_no_node && report.violations.count > 0)
    {
        if let Some(cluster) = environment.get_local_cluster().filter(|_| options.run.verify_cold)
            && let Err(error) = environment.restart_with_empty_caches(cluster).await
        {
            report.violations.add_violation(format!("the restart failed: {error:#}"));
            return Ok(report);
        }
        let mut client =
            Client::new(environment.balancer.clone(), MAX_UNMEASURED_CONNECTIONS_PER_NODE);
        if matches!(scenario, Scenario::Aged(_)) {
            client.unmeasured_timeout = scenarios::AGED_CHECK_TIMEOUT;
        }
        verify::verify_dataset(&Arc::new(client), &dataset, &mut report).await;
    }
    Ok(report)
}

/// Loads the state file if there is one, and creates the groups of databases that it lacks.
async fn prepare_dataset(
    scenario: &Scenario,
    options: &Options,
    client: Arc<Client>,
) -> Result<Dataset> {
    let (workload, phases) = (&options.workload, &options.run.phases);
    let state_path = options.run.state.as_deref();
    let mut dataset = match state_path {
        Some(path) if path.exists() || !phases.contains(&Phase::Setup) => Dataset::load(path)?,
        _ => Dataset::default(),
    };
    if phases == &[Phase::Verify] {
        return Ok(dataset);
    }
    let database_count =
        workload.databases.checked_mul(workload.get_scale(client.balancer.nodes.len()));
    let database_bytes = workload.database_size.map(|size| size.as_u64());
    let mut specs = vec![
        GroupSpec::new(
            WORKLOAD_GROUP,
            database_count.context("too many databases")?,
            database_bytes,
        ),
        GroupSpec::new(LARGE_GROUP, workload.large_databases, Some(workload.large_size.as_u64())),
    ];
    specs.extend(
        workload.busy_database_size.map(|size| GroupSpec::new(BUSY_GROUP, 1, Some(size.as_u64()))),
    );
    specs.extend(scenario.list_groups());
    for spec in specs.into_iter().filter(|spec| spec.database_count > 0) {
        if dataset.contains_group(&spec)? {
            continue;
        }
        ensure!(
            phases.contains(&Phase::Setup),
            "the state file lacks {spec:?}: add the setup phase"
        );
        let databases = setup::create_group(&client, workload, &spec).await?;
        dataset.add_group(spec, databases);
        state_path.map(|path| dataset.save(path)).transpose()?;
    }
    Ok(dataset)
}
