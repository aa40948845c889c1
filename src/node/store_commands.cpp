#include "node/store_commands.h"

#include <thread>

#include "ledger/etcd.h"
#include "ledger/keys.h"
#include "node/backup.h"
#include "node/etcd_command.h"
#include "node/node_dir.h"
#include "node/release.h"
#include "store/cluster_store.h"
#include "store/deadlines.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto longest_step = 1s;
constexpr auto patience =
    60s;  // With a fault in the middle of a check, which may have taken hours.
constexpr auto patience_at_first = 5s;

struct Visit {
  std::shared_ptr<KeyValue> ledger;
  std::shared_ptr<ClusterStore> store;
  std::string place;
};

Result<> patiently(Clock::duration limit, const std::function<Result<>()>& attempt) {
  for (const auto give_up = Clock::now() + limit;; std::this_thread::sleep_for(200ms)) {
    auto outcome = attempt();
    if (outcome || outcome.error().problem != Problem::unavailable || Clock::now() > give_up)
      return outcome;
  }
}

Result<std::string> place_of(const std::shared_ptr<ClusterStore>& store) {
  TRY(unless_it_hangs([store] { return store->check(); }));
  return store->place();
}

using Work = std::function<Result<>(const Visit&)>;

Result<> visit_from(const Config& visitor, const Work& work) {
  TRY_ASSIGN(const size_t node, control_node_number(visitor));
  TRY(write_tls_files(visitor));
  Visit visit{std::make_shared<Etcd>(ledger_members(visitor), node)};
  TRY_ASSIGN(visit.store, open_cluster_store(visitor.store, visitor.cluster_id));
  TRY_ASSIGN(visit.place, place_of(visit.store));
  const auto answers = patiently(patience_at_first, [&]() -> Result<> {
    TRY(visit.ledger->get(keys::clock));
    return {};
  });
  if (answers) return work(visit);
  if (tls_of_other_running_release(visitor)) {
    return fail(Problem::conflict,
                "The control nodes run another release; use that one's program, or restart them "
                "with this one.");
  }
  return fail(answers.error().problem, "The ledger does not answer; start the control nodes. {}",
              answers.error().message);
}

Result<> visit_cluster(const Config& config, const Work& work) {
  return as_visitor(config, [&](const Config& visitor) { return visit_from(visitor, work); });
}

}  // namespace

Result<CheckedStore> check_whole_store(const Config& config,
                                       const std::function<void(const StoreCheck&)>& on_step) {
  std::shared_ptr<const StoreCheck> so_far;
  const auto step = [&](const Visit& visit) -> Result<> {
    const auto check = std::make_shared<StoreCheck>(*so_far);
    const auto until = Clock::now() + longest_step;
    Result<> stepped = visit.store->unchecked_at(visit.place).and_then([&](const auto& objects) {
      return check->step(*visit.ledger, *objects,
                         {.is_time_up = [=] { return Clock::now() > until; }});
    });
    TRY_ASSIGN(const std::string place, place_of(visit.store));
    if (place != visit.place)
      return fail(Problem::conflict, "The store was replaced during the check; run it again.");
    if (stepped || (check->has_tried_all() && !check->has_read_all())) so_far = check;
    return stepped;
  };
  const auto all_steps = [&](const Visit& visit) -> Result<> {
    for (so_far = std::make_shared<StoreCheck>(visit.place); !so_far->has_read_all();) {
      TRY(patiently(patience, [&] { return step(visit); }));
      on_step(*so_far);
    }
    return {};
  };
  const Result<> outcome = visit_cluster(config, all_steps);
  const bool is_stuck = !outcome && outcome.error().problem == Problem::unavailable && so_far &&
                        so_far->has_tried_all();
  if (!is_stuck) TRY(outcome);
  return CheckedStore{*so_far, outcome};
}

Result<> accept_losses_of(const Config& config, const std::vector<Loss>& losses) {
  return visit_cluster(config, [&](const Visit& visit) {
    return patiently(patience, [&] { return accept_losses(*visit.ledger, visit.place, losses); });
  });
}

}  // namespace patchcensus
