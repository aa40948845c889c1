#include "node/store_watch.h"

#include <spdlog/spdlog.h>

#include "node/node_dir.h"
#include "node/node_state.h"
#include "store/deadlines.h"
#include "store/files.h"

namespace patchcensus {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

namespace {

// Waking a thousand idle workers is what costs.
std::chrono::milliseconds look_period(bool is_control_node) {
  return is_control_node ? 100ms : 500ms;
}

// A thousand idle workers should not keep asking a bucket, so only their own calls check it. While
// a call is unanswered, a check tells a long call from a lost store. If the silence lasts, workers
// check ever more seldom, or their checks alone would keep an overloaded bucket down. A worker that
// has work loses little by that, since its own next call is a check too.
//
// Only a worker with tasks needs to know soon. If all check as often, an overloaded bucket answers
// the checks, whose connections are open, and never accepts the calls that they are about.
bool is_check_due(const ClusterStore& store, bool is_control_node, bool has_tasks, uint64_t look) {
  const auto is_time_for = [&](Duration period) {
    return look % (period / look_period(is_control_node)) == 0;
  };
  if (const Duration silence = store.silence(); silence >= look_period(is_control_node)) {
    if (is_control_node || !store.is_remote()) return true;
    if (!has_tasks && store.refusal().empty()) return is_time_for(8s);
    return silence < 2s || is_time_for(silence < 10s ? 2s : 8s);
  }
  if (!store.is_remote() || !store.refusal().empty()) return is_time_for(500ms);
  return is_control_node && is_time_for(5s);
}

// A worker listens on no port, so this is how `cluster status` learns its reason.
void note_refusal(const fs::path& node_dir, const std::string& sentence) {
  std::error_code ignored;
  if (sentence.empty() || !write_file(node_dir / "refusal", sentence)) {
    fs::remove(node_dir / "refusal", ignored);
  }
}

}  // namespace

std::string read_refusal(const fs::path& node_dir) {
  const auto sentence = read_file(node_dir / "refusal");
  return sentence && !FileLock::take(node_dir / "lock", 0ms) ? *sentence : "";
}

std::jthread watch_store(const std::shared_ptr<ClusterStore>& store, const Config& config,
                         const std::function<void(bool is_ours)>& on_change,
                         const std::function<bool()>& has_tasks) {
  const bool is_control_node = config.credentials.are_a_control_nodes();
  return std::jthread([=, &config](const std::stop_token& stop) {
    std::optional<std::string> told;
    for (uint64_t look = 0; !stop.stop_requested();
         ++look, rest(stop, look_period(is_control_node))) {
      if (is_check_due(*store, is_control_node, has_tasks && has_tasks(), look))
        std::ignore = unless_it_hangs([store] { return store->check(); });
      const std::string refusal = store->refusal();
      if (refusal != told) {
        if (!refusal.empty()) spdlog::error("This node takes no work. {}", refusal);
        if (refusal.empty() && told) spdlog::info("The cluster's store is in its place again.");
        told = refusal;
        note_refusal(config.dir, refusal);
        if (on_change) on_change(refusal.empty());
      }
    }
  });
}

Result<> claim_store_of(const Config& config) {
  TRY_ASSIGN(const auto store, open_store(config.store));
  return claim_store(*store, config.store.location, config.cluster_id);
}

void withdraw_claim_of(const Config& config) {
  if (const auto store = open_store(config.store))
    std::ignore = withdraw_claim(**store, config.cluster_id);
}

Result<> check_store_of(const Config& config) {
  TRY_ASSIGN(const auto store, open_cluster_store(config.store, config.cluster_id));
  if (store->check() || !store->is_wrong()) return {};
  return fail(Error{Problem::conflict, store->refusal()});
}

}  // namespace patchcensus
