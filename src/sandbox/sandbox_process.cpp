#include "sandbox/sandbox_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>
#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <mutex>
#include <set>
#include <thread>

#include "base/bundle.h"
#include "base/sanitizers.h"
#include "net/offload_pool.h"
#include "net/time_account.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

// These say where PROJ's data are, and how it chooses among its transformations.
// Any other variable might be a secret.
bool is_inherited(std::string_view name) {
  constexpr std::array<std::string_view, 2> places{"XDG_DATA_HOME", "HOME"};
  return std::ranges::count(places, name) > 0 || name.ends_with("SAN_OPTIONS") ||
         (name.starts_with("PROJ_") && !name.starts_with("PROJ_NETWORK"));
}

// The program finds the wheel's libraries relative to its own file, which pip moves in an upgrade.
std::string library_path() {
  const char* own = std::getenv("LD_LIBRARY_PATH");
  std::string path = own == nullptr ? "" : own;
  if (bundled("libgdal.so")) path = bundle_folder() + (path.empty() ? "" : ":" + path);
  return "LD_LIBRARY_PATH=" + path;
}

// Those that have not been reaped, so their ids cannot have gone to other processes.
struct Unreaped {
  std::mutex mutex;
  std::set<pid_t> pids;
  bool is_closed = false;
};

Unreaped& unreaped() {
  static auto* const all = new Unreaped;  // Threads may outlive main.
  return *all;
}

// Returns an errno. /proc/self/exe leads to this very program even if an upgrade has replaced its
// file, so both ends of the channel are always of one version.
int spawn(pid_t& pid, int descriptor) {
  std::string name = "patchcensus";
  std::string command = sandbox_command;
  std::string node = std::to_string(getpid());
  const std::array<char*, 5> words{name.data(), command.data(), node.data(),
                                   bundle_folder().data()};
  std::string libraries = library_path();
  std::vector<char*> environment{libraries.data()};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view key(*variable, std::strcspn(*variable, "="));
    if (is_inherited(key)) environment.push_back(*variable);
  }
  environment.push_back(nullptr);

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, descriptor, sandbox_descriptor);
  // It must not write to the node's log, unless a sanitizer may have something to say.
  for (int each = 0; each <= (is_sanitized ? STDOUT_FILENO : STDERR_FILENO); ++each) {
    posix_spawn_file_actions_addopen(&files, each, "/dev/null", O_RDWR, 0);
  }
  const int error =
      posix_spawn(&pid, "/proc/self/exe", &files, nullptr, words.data(), environment.data());
  posix_spawn_file_actions_destroy(&files);
  return error;
}

uint64_t bytes_in(const char* status, const char* field) {
  const char* at = std::strstr(status, field);
  return at == nullptr ? 0 : 1024 * std::strtoull(at + std::strlen(field), nullptr, 10);
}

}  // namespace

Result<std::unique_ptr<SandboxProcess>> SandboxProcess::start(int descriptor) {
  pid_t pid = 0;
  int error = ECANCELED;
  // The kernel kills a sandbox when the *thread* that started it ends.
  on_lasting_thread([&] {
    const std::lock_guard lock(unreaped().mutex);
    if (!unreaped().is_closed) error = spawn(pid, descriptor);
    if (error == 0) unreaped().pids.insert(pid);
  });
  if (error == 0) return std::make_unique<SandboxProcess>(pid);
  return fail(Problem::unavailable,
              "A node cannot start a process for GDAL ({}); free some memory or processes there.",
              std::strerror(error));
}

ProcessUse SandboxProcess::use() const {
  ProcessUse use;
  clockid_t clock{};
  if (timespec time{}; clock_getcpuclockid(pid_, &clock) == 0 && clock_gettime(clock, &time) == 0) {
    use.processor_time = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
  }
  const int file = open(fmt::format("/proc/{}/status", pid_).c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return use;
  std::array<char, 16 << 10> status{};
  std::ignore = read(file, status.data(), status.size() - 1);
  close(file);
  use.private_bytes =
      bytes_in(status.data(), "\nRssAnon:") + bytes_in(status.data(), "\nRssShmem:");
  use.peak_bytes = bytes_in(status.data(), "\nVmHWM:");
  use.is_asleep = std::strstr(status.data(), "\nState:\tR") == nullptr &&
                  std::strstr(status.data(), "\nState:\tD") == nullptr;
  return use;
}

void SandboxProcess::limit_data(uint64_t bytes) const {
  rlimit limit{};
  if (prlimit(pid_, RLIMIT_DATA, nullptr, &limit) != 0) return;
  limit.rlim_cur = std::min<rlim_t>(bytes, limit.rlim_max);
  prlimit(pid_, RLIMIT_DATA, &limit, nullptr);
}

void SandboxProcess::lower_priority() const {
  setpriority(PRIO_PROCESS, pid_, low_niceness);
}

void SandboxProcess::set_paused(bool is_paused) const {
  const std::lock_guard lock(unreaped().mutex);
  if (unreaped().pids.contains(pid_)) kill(pid_, is_paused ? SIGSTOP : SIGCONT);
}

int SandboxProcess::end() {
  if (status_) return *status_;
  status_ = SIGKILL;
  std::unique_lock lock(unreaped().mutex);
  if (!unreaped().pids.contains(pid_)) return *status_;
  kill(pid_, SIGKILL);
  lock.unlock();
  siginfo_t ending{};
  TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &ending, WEXITED | WNOWAIT));
  lock.lock();
  if (unreaped().pids.erase(pid_) > 0) waitpid(pid_, &*status_, WNOHANG);
  return *status_;
}

void end_sandboxes_for_good() {
  const std::lock_guard lock(unreaped().mutex);
  unreaped().is_closed = true;
  std::set<pid_t> left = std::exchange(unreaped().pids, {});
  for (const pid_t pid : left) kill(pid, SIGKILL);
  // One that hangs on a disk must not keep its node.
  for (int looks = 0; looks < 1000 && !left.empty(); ++looks) {
    std::this_thread::sleep_for(1ms);
    std::erase_if(left, [](pid_t pid) { return waitpid(pid, nullptr, WNOHANG) != 0; });
  }
}

}  // namespace patchcensus
