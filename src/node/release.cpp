#include "node/release.h"

#include <spdlog/spdlog.h>

#include <array>
#include <thread>

#include "cluster/messages.h"
#include "net/sha256.h"
#include "node/credentials.h"
#include "node/etcd_command.h"
#include "node/node_dir.h"
#include "store/cluster_store.h"
#include "store/deadlines.h"
#include "store/files.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// For the last removals of a ledger that has just been stopped to reach the store.
constexpr auto quiet_time = 60s;

// Each that has a certificate of its own. The first is 7bab56d9. Add each release as the next
// begins.
constexpr std::array earlier_releases{"0.3.0-45", "0.4.0-48"};

Result<TlsFiles> write_tls_files_of(const Config& config, const std::string& release) {
  TRY_ASSIGN(const CertificateAndKey derived,
             derive_certificate(config.credentials.certificate,
                                secret_of_release(config, "ledger", release)));
  const TlsFiles ours = ledger_tls_files(config);
  const std::string suffix = '.' + release;
  TlsFiles files{ours.ca_file + suffix, ours.cert_file + suffix, ours.key_file + suffix};
  if (read_file(files.cert_file) == derived.certificate && read_file(files.key_file) == derived.key)
    return files;
  TRY(write_file(files.cert_file, derived.certificate, 0600));
  TRY(write_file(files.key_file, derived.key, 0600));
  return files;
}

std::vector<std::string> releases_noted_in_store(const Config& config) {
  const auto store = open_cluster_store(config.store, config.cluster_id);
  if (!store) return {};
  Witness witness(with_deadlines_if_folder(*store), config.cluster_id, config.control.size());
  std::ignore = witness.refresh();
  return witness.noted_releases();
}

}  // namespace

std::string this_release() {
  return fmt::format("{}-{}", PATCHCENSUS_VERSION, format_version);
}

std::string secret_of_release(const Config& config, std::string_view purpose,
                              const std::string& release) {
  return sha256_of(fmt::format("{} {} {}", purpose, release, config.credentials.key));
}

bool runs_older_release(const Config& config, size_t node, std::chrono::milliseconds timeout) {
  const auto answers_to = [&](const TlsFiles& files) {
    return ledger_members(config, files)[node].is_running(timeout);
  };
  return answers_to(tls_files(config)) ||
         std::ranges::any_of(earlier_releases, [&](const char* release) {
           const auto files = write_tls_files_of(config, release);
           return files && answers_to(*files);
         });
}

Result<> check_no_older_release_runs(const Config& config, std::chrono::milliseconds timeout) {
  for (size_t node = 0; node < config.control.size(); ++node) {
    if (!runs_older_release(config, node, timeout)) continue;
    return fail(Problem::conflict,
                "{} runs an older release, and control nodes upgrade together; stop all that run "
                "it, and start them with this one.",
                config.control[node].name);
  }
  return {};
}

std::optional<TlsFiles> tls_of_other_running_release(const Config& config) {
  const auto is_let_in = [&](const TlsFiles& files) {
    return std::ranges::any_of(ledger_members(config, files),
                               [](const EtcdGateway& member) { return member.is_running(); });
  };
  if (is_let_in(tls_files(config))) return tls_files(config);
  for (const std::string& release : releases_noted_in_store(config)) {
    if (release == this_release()) continue;
    if (const auto files = write_tls_files_of(config, release); files && is_let_in(*files))
      return *files;
  }
  return std::nullopt;
}

// A running node of any release moves the marks as it works, and removes strange names beside them
// within seconds even when it is idle.
Result<> wait_for_another_release_to_end(Witness& witness) {
  const Marks marks = witness.marks();
  if (highest(marks) == LogPosition{} || witness.has_note_of_release()) return {};
  spdlog::warn("Another release has last used the store. Watching it for {} s first.",
               quiet_time.count());
  const std::string word = random_hex(4);
  TRY(witness.leave_bait(word));
  const auto end = std::chrono::steady_clock::now() + quiet_time;
  while (std::chrono::steady_clock::now() < end) {
    std::this_thread::sleep_for(1s);
    TRY(witness.refresh());
    if (witness.marks() == marks && witness.has_bait(word)) continue;
    return fail(Problem::conflict,
                "A control node of another release still uses the store; stop all the former "
                "control nodes, or withdraw their access to the store, and try again.");
  }
  return {};
}

}  // namespace patchcensus
