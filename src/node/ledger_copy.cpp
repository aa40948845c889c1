#include "node/ledger_copy.h"

#include "ledger/damage_check.h"
#include "node/node_dir.h"
#include "node/process.h"
#include "store/files.h"

namespace patchcensus {

namespace fs = std::filesystem;

Result<> run_etcdctl(const Config& config, std::vector<std::string> words,
                     std::chrono::seconds timeout) {
  const fs::path log = fs::path(config.dir) / "etcdctl.log";
  words.insert(words.begin(), config.settings.etcdctl_program);
  TRY(remove_folder(log));
  TRY_ASSIGN(Child etcdctl, Child::start({words, {"ETCDCTL_API=3", "NO_PROXY=*"}, log}));
  if (etcdctl.ends_within(timeout) && etcdctl.succeeded()) return {};
  const std::string output = read_file(log).value_or("");
  const size_t start = std::min(output.rfind("Error: "), output.size());
  return fail(Problem::failed, "etcdctl could not {} the ledger ({}); check the file's path.",
              words[2], output.substr(start, output.find('\n', start) - start));
}

Result<> save_checked_copy(const Config& config, const EtcdGateway& member, const fs::path& file) {
  constexpr uint64_t least_bytes_per_second = 1 << 20;
  TRY_ASSIGN(const MemberStatus status, member.status());
  const TlsFiles& tls = member.tls();
  auto saved =
      run_etcdctl(config,
                  {"snapshot", "save", file, "--endpoints=" + member.url(),
                   "--cacert=" + tls.ca_file, "--cert=" + tls.cert_file, "--key=" + tls.key_file},
                  std::chrono::seconds(10 + status.file_bytes / least_bytes_per_second))
          .and_then([&] { return check_database(file); });
  if (saved) return {};
  std::error_code ignored;
  fs::remove(file, ignored);
  fs::remove(file.string() + ".part", ignored);
  return saved;
}

}  // namespace patchcensus
