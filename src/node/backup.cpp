#include "node/backup.h"
#include "node/etcd_version.h"

#include <sstream>
#include <thread>

#include "control/garbage/hold.h"
#include "control/garbage/kept_folders.h"
#include "ledger/comparison.h"
#include "ledger/damage_check.h"
#include "ledger/raft_log.h"
#include "node/credentials.h"
#include "node/etcd_command.h"
#include "node/founding.h"
#include "node/ledger_copy.h"
#include "node/membership.h"
#include "node/node_dir.h"
#include "node/release.h"
#include "raster/publishing/cleanup.h"
#include "store/cluster_store.h"
#include "store/deadlines.h"
#include "store/file_creation.h"
#include "store/files.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// A former owner reads the marks before each confirmation and shortly before each removal, so it
// begins none once they have moved on. This is time for those that it had begun to end.
constexpr auto former_owners_last_steps = 1s;

Result<> explain_damage(const std::string& place, const Result<>& checked) {
  if (!checked && checked.error().problem == Problem::conflict) {
    return fail(Problem::conflict,
                "The ledger at {} cannot be used here: {}; use a backup of this cluster.", place,
                checked.error().message);
  }
  if (checked || checked.error().problem != Problem::damaged) return checked;
  return fail(Problem::damaged,
              "The ledger at {} is damaged: {}; use another copy of it. If an earlier release "
              "wrote it, start a new cluster and import the maps again.",
              place, checked.error().message);
}

// After a loss of power the name must mean this backup, and not the one that it replaced.
Result<> publish_backup(const fs::path& checked, const fs::path& file) {
  std::error_code cause;
  fs::permissions(checked, fs::perms::owner_read | fs::perms::owner_write, cause);
  if (cause) return file_error("protect", checked, cause);
  TRY(sync_tree(checked));
  fs::rename(checked, file, cause);
  if (cause) return file_error("replace", file, cause);
  return sync_folder(file.has_parent_path() ? file.parent_path() : ".");
}

// An election or a compaction can spoil one comparison.
Comparison compare_until_most_agree(const std::vector<EtcdGateway>& members) {
  const auto give_up = std::chrono::steady_clock::now() + 5s;
  for (;; std::this_thread::sleep_for(200ms)) {
    Comparison comparison = compare_members(members);
    for (size_t member = 0; member < members.size(); ++member) {
      if (comparison.is_in_majority(member)) return comparison;
    }
    if (std::chrono::steady_clock::now() > give_up) return comparison;
  }
}

// A member that a majority agrees with has applied every earlier write. The file is replaced only
// by a copy that has passed the check.
Result<> save_snapshot(const Config& config, const TlsFiles& tls, const fs::path& file) {
  const std::vector<EtcdGateway> members = ledger_members(config, tls);
  const Comparison comparison = compare_until_most_agree(members);
  // A folder of its own, since another backup may be writing the same file.
  const fs::path folder =
      file.parent_path() / fmt::format("{}.{}.unchecked", random_hex(4), file.filename().string());
  const Cleanup cleanup([&] { remove_scratch_folder(folder); });
  std::error_code cause;
  if (const FileCreation creation; !fs::create_directory(folder, cause) && cause) {
    return file_error("write", file, cause);
  }
  const fs::path unchecked = folder / folder.filename();
  Error error{Problem::unavailable,
              "The ledger has no quorum of members that agree; start the control nodes."};
  for (size_t member = 0; member < members.size(); ++member) {
    if (!comparison.is_in_majority(member)) continue;
    const auto saved = explain_damage(members[member].url(),
                                      save_checked_copy(config, members[member], unchecked));
    if (saved) return publish_backup(unchecked, file);
    error = saved.error();
  }
  return fail(error);
}

Result<> unpack_snapshot(const Config& config, size_t node, const fs::path& file) {
  const std::string url = peer_url(config.control[node]);
  return run_etcdctl(
      config,
      {"snapshot", "restore", file, "--data-dir=" + ledger_dir(config).string(),
       "--name=" + config.name, "--initial-advertise-peer-urls=" + url,
       "--initial-cluster=" + config.name + "=" + url, "--initial-cluster-token=" + random_hex(8)},
      1h);
}

// A take-over replaces the marks. It leaves a copy under this name, in case the store is given
// back.
std::string name_of_former_marks(const Config& config, uint64_t generation) {
  return fmt::format("{}.former-{}", config.cluster_id, generation);
}

Result<> check_against_marks(const Config& config, size_t node, const Witness& witness) {
  const LogPosition end = end_of_raft_log(ledger_dir(config));
  const Marks marks = witness.marks();
  // Whatever was acknowledged is in the marks of a majority.
  const auto is_ahead = [&](const auto& mark) { return mark > end; };
  if (std::cmp_less_equal(std::ranges::count_if(marks, is_ahead), marks.size() / 2)) return {};
  // A node that stands aside may only have started without its disk, so it still counts.
  const auto rank = [&](size_t other) {
    return std::pair(!witness.stands_aside(other), marks[other]);
  };
  std::optional<size_t> best;
  for (size_t other = 0; other < marks.size(); ++other) {
    if (other == node || !is_ahead(marks[other]) || !witness.knows_each_node()) continue;
    if (!best || rank(other) > rank(*best)) best = other;
  }
  if (!best) {
    return fail(Problem::conflict,
                "{}'s disk may lack what was acknowledged last; restore from a later one, such as "
                "that of a former control node. If no better disk is left, add --accept-loss.",
                config.name);
  }
  return fail(Problem::conflict,
              "{}'s disk may lack what was acknowledged last; restore from the disk of {}, which "
              "had more. If no better disk is left, add --accept-loss.",
              config.name, config.control[*best].name);
}

// Fails if the store's marks show that this node's disk may lack something that was acknowledged,
// and that another node's had more. A take-over from this one would wipe that.
Result<> check_no_disk_is_better(const Config& config, DiskMustHave must_have) {
  TRY_ASSIGN(const size_t node, control_node_number(config));
  TRY_ASSIGN(const auto store, open_cluster_store(config.store, config.cluster_id));
  const uint64_t generation = generation_of(end_of_raft_log(ledger_dir(config)));
  bool is_superseded = false;
  for (const std::string& name : {config.cluster_id, name_of_former_marks(config, generation)}) {
    Witness witness(store, name, config.control.size());
    if (const auto read = witness.refresh(); !read) {
      return fail(Problem::unavailable,
                  "Only the store can tell whether this disk is the best; bring it back, or add "
                  "--accept-loss. {}",
                  read.error().message);
    }
    if (witness.has_lost_its_marks()) {
      return fail(Problem::conflict,
                  "The store lacks its marks, so nothing shows whether {}'s disk has all that was "
                  "acknowledged; restore on a control node that served until the end, and add "
                  "--accept-loss.",
                  config.name);
    }
    const bool knows_it =
        witness.generation() == generation && highest(witness.marks()) != LogPosition{};
    if (knows_it && is_superseded && must_have == DiskMustHave::everything) {
      return fail(
          Problem::conflict,
          "{}'s disk is from before a take-over, and lacks all that was acknowledged since; "
          "restore from the disk of a node that has run since then. To undo that take-over, "
          "add --give-back.",
          config.name);
    }
    if (knows_it) return check_against_marks(config, node, witness);
    is_superseded |= witness.generation() > generation;
  }
  if (!is_superseded) return {};
  return fail(Problem::conflict,
              "{}'s disk is from before the ledger's last repair; restore from another node's. If "
              "no better disk is left, add --accept-loss.",
              config.name);
}

// If this file is there, the take-over checks that again, as the others may have gone on meanwhile.
fs::path must_be_best_file(const Config& restored) {
  return fs::path(restored.dir) / "must-be-best";
}

constexpr std::string_view among_former_disks = "among the former ledger's disks\n";

// A later restore was begun, so the operator no longer means this one.
fs::path superseded_file(const Config& config) {
  return fs::path(with_restored_ledger(config).dir) / "superseded";
}

fs::path mark_file(const Config& restored) {
  return fs::path(restored.dir) / "mark";
}

// A restore from a file must work while the store is away.
Result<> note_mark(const Config& restored) {
  const auto store = open_cluster_store(restored.store, restored.cluster_id);
  if (!store) return {};
  Witness witness(with_deadlines_if_folder(*store), restored.cluster_id, restored.control.size());
  if (!witness.refresh()) return {};
  const LogPosition mark = highest(witness.marks());
  return write_file(mark_file(restored), fmt::format("{} {}\n", mark.term, mark.index));
}

// `--dir` may be any folder, and a user may well keep a backup in one of that name.
Result<> check_may_be_removed(const fs::path& folder, const std::optional<fs::path>& backup) {
  std::error_code cause;
  if (!fs::exists(folder, cause) || fs::is_empty(folder, cause)) return {};
  const bool holds_backup =
      backup && fs::weakly_canonical(*backup, cause)
                    .native()
                    .starts_with((fs::canonical(folder, cause) / "").native());
  if (!holds_backup &&
      (fs::exists(folder / "tls", cause) || fs::exists(folder / "ledger/member", cause)))
    return {};
  return fail(Problem::bad_input,
              "A restore replaces the folder {}; move your files out of it first.",
              folder.string());
}

}  // namespace

Result<> as_visitor(const Config& config, const std::function<Result<>(const Config&)>& work) {
  TRY(control_node_number(config));
  Config visitor = config;
  visitor.dir = fs::temp_directory_path() / ("patchcensus-" + random_hex(8));
  const Cleanup cleanup([&] { remove_scratch_folder(visitor.dir); });
  TRY(make_private_folder(visitor.dir));
  return work(visitor);
}

// The nightly backup must go on between the installing of a new package and the restart.
Result<> back_up_ledger(const Config& config, const fs::path& file) {
  return as_visitor(config, [&](const Config& visitor) -> Result<> {
    TRY(write_tls_files(visitor));
    auto saved = save_snapshot(visitor, ledger_tls_files(visitor), file);
    const auto other = saved ? std::nullopt : tls_of_other_running_release(visitor);
    return other ? save_snapshot(visitor, *other, file) : saved;
  });
}

Result<> restore_ledger(const Config& config, const std::optional<fs::path>& file,
                        DiskMustHave must_have) {
  TRY_ASSIGN(const size_t node, control_node_number(config));
  // It can be removed only once its node has stopped.
  if (has_restored_ledger(config)) TRY(write_file(superseded_file(config), ""));
  TRY(check_etcd_version(config.settings));
  TRY_ASSIGN(const FileLock lock, claim_node_dir(config));
  TRY(check_may_be_removed(with_restored_ledger(config).dir, file));
  TRY(remove_folder(with_restored_ledger(config).dir));
  const bool must_be_best = !file && must_have != DiskMustHave::nothing;
  if (must_be_best) TRY(check_no_disk_is_better(config, must_have));
  Config unchecked = with_restored_ledger(config);
  unchecked.dir += ".unchecked";
  TRY(check_may_be_removed(unchecked.dir, file));
  TRY(remove_folder(unchecked.dir));
  TRY(write_tls_files(unchecked));
  const fs::path data = ledger_dir(unchecked);
  TRY(file ? unpack_snapshot(unchecked, node, *file) : copy_folder(ledger_dir(config), data));
  TRY(explain_damage(file.value_or(ledger_dir(config)),
                     check_member_files(data, config.cluster_id)));
  TRY(drop_other_members(unchecked, node, end_of_raft_log(data).term + 1));
  if (must_be_best) {
    TRY(write_file(must_be_best_file(unchecked),
                   must_have == DiskMustHave::everything ? "" : among_former_disks));
  }
  TRY(note_mark(unchecked));
  TRY(sync_tree(unchecked.dir));
  return move_folder(unchecked.dir, with_restored_ledger(config).dir);
}

bool has_restored_ledger(const Config& config) {
  std::error_code ignored;
  return fs::exists(ledger_dir(with_restored_ledger(config)), ignored);
}

Result<> check_restore_is_the_latest(const Config& config) {
  if (std::error_code ignored; !fs::exists(superseded_file(config), ignored)) return {};
  return fail(Problem::conflict,
              "The last restore into {} failed; run `patchcensus ledger restore` again.",
              config.dir);
}

LogPosition mark_at_restore(const Config& config) {
  std::istringstream text(read_file(mark_file(with_restored_ledger(config))).value_or(""));
  LogPosition mark;
  text >> mark.term >> mark.index;
  return mark;
}

Config with_restored_ledger(Config config) {
  config.dir = fs::path(config.dir) / "restored";
  return config;
}

Result<> take_over_store(const Config& config) {
  TRY_ASSIGN(const size_t node, control_node_number(config));
  TRY(check_etcd_version(config.settings));
  TRY_ASSIGN(const FileLock lock, claim_node_dir(config));
  if (const auto running = other_running_member(config, node)) {
    return fail(Problem::conflict, "{} still runs; stop every control node first.", *running);
  }
  if (!has_restored_ledger(config)) {
    return fail(Problem::not_found,
                "{} holds no restored ledger; run `patchcensus ledger restore` first.", config.dir);
  }
  TRY(check_restore_is_the_latest(config));
  const Config restored = with_restored_ledger(config);
  TRY(explain_damage(restored.dir, check_member_files(ledger_dir(restored), config.cluster_id)));
  TRY(write_tls_files(restored));
  TRY_ASSIGN(const auto store, open_cluster_store(config.store, config.cluster_id));
  Witness witness(store, config.cluster_id, config.control.size(), this_release());
  TRY(witness.refresh());
  TRY(wait_for_another_release_to_end(witness));
  if (std::error_code ignored; fs::exists(must_be_best_file(restored), ignored)) {
    const bool gives_back = read_file(must_be_best_file(restored)) == among_former_disks;
    // Then the take-over that this disk has missed is our own, which was broken off.
    const bool has_begun =
        generation_of(end_of_raft_log(ledger_dir(restored))) == witness.generation();
    const auto best = check_no_disk_is_better(config, gives_back || has_begun
                                                          ? DiskMustHave::all_of_a_former_ledger
                                                          : DiskMustHave::everything);
    if (!best) {
      return fail(best.error().problem,
                  "{} Either way, begin again with `patchcensus ledger restore`. To let this node "
                  "vote again, remove {}.",
                  best.error().message, restored.dir);
    }
  }
  const auto note_present_folders = [&]() -> Result<> {
    TRY(keep_present_folders(*store));
    return hold_present_folders(*store, random_hex(8));
  };
  // If the store is too full for these, the former ledger must still be able to free some of it.
  TRY(note_present_folders());
  const uint64_t former = witness.generation();
  Witness former_marks(store, name_of_former_marks(config, former), config.control.size());
  TRY(former_marks.record(witness.marks()));
  TRY(refound_ledger(restored, node, witness));
  TRY(void_stamps_before(*store, witness.generation()));
  TRY(remove_folder(must_be_best_file(restored)));
  std::this_thread::sleep_for(former_owners_last_steps);
  TRY(witness.refresh());
  TRY(former_marks.record(witness.marks_left_by(former)));
  TRY(witness.note_release());
  // Only now can the former ledger confirm nothing that they would miss.
  TRY(note_present_folders());
  const fs::path data = ledger_dir(config);
  if (std::error_code ignored; fs::exists(data, ignored)) {
    TRY(move_folder(data, data.string() + ".replaced"));
  }
  TRY(move_folder(ledger_dir(restored), data));
  return remove_folder(restored.dir);
}

}  // namespace patchcensus
