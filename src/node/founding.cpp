#include "node/founding.h"

#include <algorithm>
#include <random>

#include "ledger/damage_check.h"
#include "ledger/raft_log.h"
#include "node/etcd_command.h"
#include "node/node_dir.h"
#include "store/files.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// The time in milliseconds, which also follows the foundings that the store has forgotten. If the
// clock is wrong, a random step keeps them apart.
uint64_t generation_after(uint64_t newest) {
  constexpr int64_t latest_ms = 9'000'000'000'000;  // Its terms still fit in 63 bits.
  constexpr uint64_t longest_step = 1 << 26;
  const int64_t now_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  if (std::cmp_greater(now_ms, newest) && now_ms < latest_ms) return now_ms;
  return newest + 1 + std::random_device()() % longest_step;
}

std::chrono::seconds time_to_start_on(const fs::path& data) {
  constexpr uint64_t least_bytes_per_second = 1 << 20;
  std::error_code cause;
  const uint64_t bytes = fs::file_size(data / "member" / "snap" / "db", cause);
  return 60s + std::chrono::seconds(cause ? 0 : bytes / least_bytes_per_second);
}

Config with_founding_folder(Config config) {
  config.dir = fs::path(config.dir) / "founding";
  return config;
}

// Once this file is in a copy's folder, the copy's marks may be on their way to the store.
// It holds the word of the attempt at going on alone, if that is what the copy is for.
fs::path claiming_file(const Config& copy) {
  return fs::path(copy.dir) / "claiming";
}

bool has_begun_to_claim(const Config& copy) {
  std::error_code cause;
  return fs::exists(claiming_file(copy), cause) || cause;
}

Result<> begin_generation(const Config& config, size_t node, const Witness& witness) {
  const uint64_t newest =
      std::max(generation_of(end_of_raft_log(ledger_dir(config))), witness.generation());
  TRY(drop_other_members(config, node, generation_after(newest) * terms_per_generation));
  return sync_tree(config.dir);
}

Result<> claim_store_for(const Config& config, Witness& witness) {
  return witness.record(Marks(config.control.size(), end_of_raft_log(ledger_dir(config))));
}

}  // namespace

Result<> drop_other_members(const Config& config, size_t node, uint64_t term) {
  const auto data = ledger_dir(config);
  TRY(commit_raft_log(data, term));
  TRY_ASSIGN(Child etcd, Child::start(etcd_alone_command(config, node)));
  const auto give_up = Clock::now() + time_to_start_on(data);
  // It has dropped the others by the time that it has elected itself and logged that.
  while (end_of_raft_log(data).term <= term) {
    const bool has_ended = etcd.ends_within(50ms);
    if (has_ended ? etcd.was_killed() : Clock::now() > give_up) {
      return fail(Problem::unavailable, "etcd hung or was killed on the ledger in {}; try again.",
                  data.string());
    }
    if (has_ended) {
      return fail(Problem::damaged, "etcd cannot use the ledger in {}; restore a backup.",
                  data.string());
    }
  }
  return {};
}

Result<> refound_ledger(const Config& config, size_t node, Witness& witness) {
  TRY(begin_generation(config, node, witness));
  return claim_store_for(config, witness);
}

Result<> refound_from_disk(const Config& config, size_t node, Witness& witness,
                           const std::function<Result<std::string>()>& last_check) {
  const Config copy = with_founding_folder(config);
  TRY(remove_folder(copy.dir));
  TRY(write_tls_files(copy));
  auto prepared = [&]() -> Result<> {
    TRY(copy_folder(ledger_dir(config), ledger_dir(copy)));
    TRY(check_member_files(ledger_dir(copy), config.cluster_id));
    TRY(begin_generation(copy, node, witness));
    TRY_ASSIGN(const std::string attempt, last_check ? last_check() : "");
    return write_file(claiming_file(copy), attempt);
  }();
  if (!prepared) return remove_folder(copy.dir).and_then([&] { return prepared; });
  TRY(claim_store_for(copy, witness));
  return finish_founding(config, witness);
}

Result<> finish_founding(const Config& config, const Witness& witness) {
  const Config copy = with_founding_folder(config);
  const uint64_t generation = witness.generation();
  const uint64_t of_copy = generation_of(end_of_raft_log(ledger_dir(copy)));
  if (of_copy > generation && has_begun_to_claim(copy)) return {};
  // A copy of the disk's own generation had not been founded yet, and may not be whole.
  if (of_copy > 0 && of_copy == generation &&
      generation_of(end_of_raft_log(ledger_dir(config))) != generation &&
      end_of_raft_log(ledger_dir(copy)) >= highest(witness.marks())) {
    TRY(move_folder(ledger_dir(copy), ledger_dir(config)));
  }
  return remove_folder(copy.dir);
}

Result<> resume_going_alone(const Config& config, size_t node, Witness& witness) {
  const Config copy = with_founding_folder(config);
  if (!witness.is_going_alone(node)) return {};
  // An old disk may have the copy of an earlier attempt, after which the ledger went on.
  const std::string attempt = read_file(claiming_file(copy)).value_or("");
  if (!attempt.empty() && witness.is_going_alone(node, attempt) &&
      check_member_files(ledger_dir(copy), config.cluster_id)) {
    TRY(claim_store_for(copy, witness));
    return finish_founding(config, witness);
  }
  std::ignore = witness.withdraw_going_alone(node);  // Or the next look does.
  return {};
}

}  // namespace patchcensus
