#include "control/control.h"

namespace patchcensus {

Control::Control(Loop& loop, KeyValue& key_value, Store& store, Runner& runner,
                 const ControlSettings& settings, Surroundings surroundings)
    : ledger_while_fit(key_value, surroundings),
      context{loop,
              ledger_while_fit,
              store,
              runner,
              settings,
              std::move(surroundings),
              LedgerSession(loop, ledger_while_fit, settings.node_name, settings.poll_every,
                            settings.poll_at_rest_every())} {
  LedgerSession::Hooks hooks;
  // Polls go on while the store's folder is away, but only so that reads are answered.
  const auto lacks_store = [this] { return !context.surroundings.store_refusal().empty(); };
  hooks.heartbeat = [=, this] { return lacks_store() ? std::nullopt : scheduler.heartbeat(); };
  hooks.lacks_store = lacks_store;
  hooks.is_awaited = [this] { return jobs.awaits_other_nodes(); };
  hooks.on_poll = [=, this] {
    if (context.surroundings.refusal_of_changes) return jobs.on_poll();
    if (check_founded(context.live())) scheduler.tell_runner_of_maps();
    if (lacks_store()) return jobs.on_poll();
    tokens.on_poll();
    spare_clock.on_poll();
    context.result_usage.on_poll(context.live());
    if (!check_founded(context.live())) return;  // Without the clock, nothing can be dated.
    token_expiry.on_poll();
    context.usage.on_poll();
    scheduler.on_poll();
    marked_changes.on_poll();
    jobs.on_poll();
    jobs.end_those_cancelled();
    background_check.on_poll();
    collector.on_poll();
    earlier_records.on_poll();
    index_keeper.on_poll();
    context.rechecks.on_poll();
  };
  hooks.on_commit = [this](const Transaction& transaction, Revision revision) {
    jobs.on_commit(transaction, revision);
    context.result_usage.on_commit(transaction);
    scheduler.on_commit(transaction);
    context.meters.on_commit(transaction);
  };
  hooks.on_lost = [this](const Error& error) {
    scheduler.tell_runner_of_maps();
    jobs.on_lost(error);
  };
  context.ledger.start(std::move(hooks));
}

}  // namespace patchcensus
