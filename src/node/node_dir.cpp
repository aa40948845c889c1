#include "node/node_dir.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>
#include <random>
#include <thread>

#include "cluster/pools.h"
#include "engine/server_config.h"
#include "node/credentials.h"
#include "node/release.h"
#include "store/file_creation.h"
#include "store/files.h"

namespace patchcensus {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

Result<FileLock> FileLock::take(const fs::path& file, std::chrono::milliseconds patience) {
  FileLock lock(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (lock.descriptor_ < 0) return file_error("open", file, {errno, std::generic_category()});
  const auto give_up = std::chrono::steady_clock::now() + patience;
  while (flock(lock.descriptor_, LOCK_EX | LOCK_NB) != 0) {
    if (std::chrono::steady_clock::now() > give_up) {
      return fail(Problem::conflict, "Another process is using {}; stop it or use another folder.",
                  file.parent_path().string());
    }
    std::this_thread::sleep_for(5ms);
  }
  return lock;
}

FileLock::~FileLock() {
  if (descriptor_ >= 0) close(descriptor_);
}

Result<> make_private_folder(const fs::path& folder) {
  std::error_code cause;
  std::vector<fs::path> parents;  // Those that get a new entry.
  for (fs::path at = fs::absolute(folder, cause); !cause && !fs::exists(at, cause);) {
    at = parents.emplace_back(at.parent_path());
  }
  if (const FileCreation creation; fs::create_directories(folder, cause)) {
    fs::permissions(folder, fs::perms::owner_all, cause);
  }
  if (cause) return file_error("make", folder, cause);
  for (const fs::path& parent : parents) {
    // One that we may write but not read cannot be opened to be synced.
    if (access(parent.c_str(), R_OK) == 0) TRY(sync_folder(parent));
  }
  return {};
}

Result<> remove_folder(const fs::path& folder) {
  std::error_code cause;
  fs::remove_all(folder, cause);
  if (cause) return file_error("remove", folder, cause);
  return {};
}

Result<> copy_folder(const fs::path& from, const fs::path& to) {
  std::error_code cause;
  fs::copy(from, to, fs::copy_options::recursive, cause);
  return cause ? file_error("copy", from, cause) : Result<>();
}

Result<> move_folder(const fs::path& from, const fs::path& to) {
  TRY(remove_folder(to));
  std::error_code cause;
  fs::rename(from, to, cause);
  return cause ? file_error("replace", to, cause) : sync_folder(to.parent_path());
}

Result<FileLock> claim_node_dir(const Config& config) {
  TRY(make_private_folder(config.dir));
  // A process that has just been killed takes a moment to let go.
  TRY_ASSIGN(FileLock lock, FileLock::take(fs::path(config.dir) / "lock", 3s));
  TRY(write_tls_files(config));
  return lock;
}

// The note is followed by a line break and by zeros. The file is overwritten in place, so that it
// keeps its blocks when the disk fills up.
void keep_note(const Config& config, const std::string& note) {
  constexpr size_t room_bytes = 32 << 10;  // For over a hundred of a worker's tasks.
  std::string bytes = note + '\n';
  bytes.resize(std::max(room_bytes, bytes.size() + 1));
  const int file = open((config.dir + "/note").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  if (file < 0) return;
  std::ignore = ::write(file, bytes.data(), bytes.size());
  std::ignore = ftruncate(file, std::ssize(bytes));
  close(file);
}

std::string read_note(const Config& config) {
  const std::string bytes = read_file(config.dir + "/note").value_or("");
  const size_t end = bytes.find_last_not_of('\0');
  return end == std::string::npos ? "" : bytes.substr(0, end);
}

std::string take_note(const Config& config) {
  std::string note = read_note(config);
  keep_note(config, "");
  return note;
}

Result<> write_tls_files(const Config& config) {
  const Credentials& credentials = config.credentials;
  if (!config.tls && credentials.key.empty()) return {};
  const TlsFiles files = tls_files(config);
  TRY(make_private_folder(fs::path(files.ca_file).parent_path()));
  const TlsFiles ledger_files = ledger_tls_files(config);
  CertificateAndKey of_ledger;
  if (credentials.are_a_control_nodes()) {
    TRY_ASSIGN(of_ledger,
               derive_certificate(credentials.certificate, secret_of_release(config, "ledger")));
  }
  for (const auto& [file, text] : {std::pair(files.ca_file, credentials.ca),
                                   std::pair(files.cert_file, credentials.certificate),
                                   std::pair(files.key_file, credentials.key),
                                   std::pair(ledger_files.cert_file, of_ledger.certificate),
                                   std::pair(ledger_files.key_file, of_ledger.key)}) {
    // Leaving a good file alone lets a node start on a full disk.
    if (!text.empty() && read_file(file) != text) TRY(write_file(file, text, 0600));
  }
  return {};
}

TlsFiles tls_files(const Config& config) {
  const fs::path folder = fs::path(config.dir) / "tls";
  return {folder / "ca.pem", folder / "certificate.pem", folder / "key.pem"};
}

TlsFiles ledger_tls_files(const Config& config) {
  const fs::path folder = fs::path(config.dir) / "tls";
  return {folder / "ledger.pem", folder / "ledger.pem", folder / "ledger-key.pem"};
}

NatsSettings engine_settings(const Config& config) {
  std::random_device random;
  // The control nodes share a key that workers lack, so their password needs no place of its own.
  const Credentials& credentials = config.credentials;
  const bool is_control = credentials.are_a_control_nodes();
  NatsSettings settings{.user = is_control ? nats_control_user : nats_worker_user,
                        .password = is_control ? "pw" + secret_of_release(config, "engine")
                                               : credentials.engine_password,
                        .tls = {.ca_file = config.tls ? tls_files(config).ca_file : ""},
                        .address = fmt::format("{}-{:08x}{:08x}", config.name, random(), random())};
  // A longer answer would not fit the memory of the task that merges it.
  settings.largest_message_bytes =
      std::max(settings.largest_message_bytes, config.settings.memory.root_bytes());
  for (const ControlAddress& address : config.control) {
    settings.lane_urls.push_back(url_of("nats", address.host, address.engine_port));
  }
  return settings;
}

}  // namespace patchcensus
