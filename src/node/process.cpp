#include "node/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <sstream>
#include <utility>

#include "base/bundle.h"
#include "store/files.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

std::vector<char*> pointers_to(std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  pointers.reserve(texts.size() + 1);
  for (std::string& text : texts) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

// ThreadSanitizer does not notice _Fork. In the child it would take descriptors for the parent's of
// the same numbers, and wait for ever for a lock that another thread held. So these two are hidden
// from it, and make bare system calls.
[[gnu::no_sanitize("thread")]] bool open_as(int descriptor, const char* path, int flags) {
  const long opened = syscall(SYS_openat, AT_FDCWD, path, flags, 0600);
  return opened == descriptor || (opened >= 0 && syscall(SYS_dup3, opened, descriptor, 0) >= 0);
}

// Runs between fork and exec, where a program with threads may make system calls and no more.
[[gnu::no_sanitize("thread")]] void prepare_child(const char* log_file, pid_t die_with) {
  struct KernelAction {
    void (*handler)(int);
    uint64_t flags, restorer, mask;
  };
  const uint64_t no_signals = 0;
  // Our handlers write to a pipe that the parent reads, so a signal here would stop the parent.
  for (int number = 1; number < NSIG; ++number) {
    const KernelAction usual{SIG_DFL, 0, 0, 0};
    KernelAction before{SIG_DFL, 0, 0, 0};
    syscall(SYS_rt_sigaction, number, &usual, &before, sizeof no_signals);
    if (before.handler == SIG_IGN)
      syscall(SYS_rt_sigaction, number, &before, nullptr, sizeof no_signals);
  }
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &no_signals, nullptr, sizeof no_signals);
  if (die_with != 0) {
    syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != die_with) _exit(1);
  } else {
    setsid();
  }
  open_as(STDIN_FILENO, "/dev/null", O_RDONLY);
  if (*log_file != '\0') {
    if (!open_as(STDOUT_FILENO, log_file, O_WRONLY | O_CREAT | O_APPEND)) _exit(1);
    syscall(SYS_dup3, STDOUT_FILENO, STDERR_FILENO, 0);
  }
  closefrom(STDERR_FILENO + 1);
}

Result<pid_t> spawn(Command command, std::optional<pid_t> die_with) {
  TRY_ASSIGN(command.words.front(), find_program(command.words.front()));
  for (char** variable = environ; *variable != nullptr; ++variable) {
    // etcd and etcdctl would take these for flags, and refuse those that we give too.
    if (!std::string_view(*variable).starts_with("ETCD"))
      command.environment.emplace_back(*variable);
  }
  const std::vector<char*> words = pointers_to(command.words);
  const std::vector<char*> environment = pointers_to(command.environment);
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  // Unlike fork, this runs no library's handlers, which may wait for a lock that nobody will free.
  const pid_t pid = _Fork();
  if (pid == 0) {
    prepare_child(command.log_file.c_str(), die_with.value_or(0));
    execve(words.front(), words.data(), environment.data());
    _exit(127);
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (pid > 0) return pid;
  return fail(Problem::unavailable, "Cannot start {} ({}); free some memory or processes.",
              words.front(), std::strerror(errno));
}

}  // namespace

Result<std::string> find_program(const std::string& name) {
  if (auto file = bundled(name); file && access(file->c_str(), X_OK) == 0) return *file;
  const char* path = std::getenv("PATH");
  std::istringstream folders(
      fmt::format("{}:/usr/bin:/usr/local/sbin:/usr/sbin", path == nullptr ? "" : path));
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (folder.empty()) continue;
    std::string file = std::filesystem::path(folder) / name;
    if (access(file.c_str(), X_OK) == 0) return file;
  }
  return fail(Problem::failed,
              "Cannot find the program {}; install the packages etcd-server, etcd-client and "
              "nats-server, or give its full path in the settings.",
              name);
}

Result<pid_t> start_detached(const Command& command) {
  return spawn(command, std::nullopt);
}

Result<Child> Child::start(const Command& command) {
  TRY_ASSIGN(const pid_t pid, spawn(command, getpid()));
  return Child(pid);
}

Child::Child(pid_t pid)
    : pid_(pid), pid_descriptor_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))) {}

Child::Child(Child&& other) noexcept
    : pid_(other.pid_),
      pid_descriptor_(std::exchange(other.pid_descriptor_, -1)),
      status_(std::exchange(other.status_, 0)) {}

bool Child::ends_within(std::chrono::milliseconds time) {
  if (status_) return true;
  // On a kernel without pid descriptors, this just sleeps.
  pollfd end{.fd = pid_descriptor_, .events = POLLIN};
  poll(&end, 1, static_cast<int>(time.count()));
  if (int status = 0; waitpid(pid_, &status, WNOHANG) != 0) status_ = status;
  return status_.has_value();
}

void Child::stop() {
  if (!status_) kill(pid_, SIGTERM);
  while (!ends_within(500ms)) kill(pid_, SIGKILL);
  if (pid_descriptor_ >= 0) close(std::exchange(pid_descriptor_, -1));
}

bool Child::was_killed() const {
  return WIFSIGNALED(status_.value_or(0));
}

Result<std::string> output_of(Command command, std::chrono::milliseconds timeout) {
  const int memory = memfd_create("output", MFD_CLOEXEC);
  command.log_file = fmt::format("/proc/self/fd/{}", memory);
  auto output = Child::start(command).and_then([&](Child child) -> Result<std::string> {
    if (child.ends_within(timeout) && child.succeeded()) return read_file(command.log_file);
    const std::string said = read_file(command.log_file).value_or("");
    return fail(Problem::unavailable, "{} failed, hung or was killed, and said \"{}\"; check it.",
                command.words.front(), said.substr(0, said.find('\n')));
  });
  close(memory);
  return output;
}

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace patchcensus
