#include "sandbox/confinement.h"

#include <fcntl.h>
#include <linux/landlock.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <cerrno>
#include <filesystem>

#include "base/check.h"

namespace patchcensus {
namespace {

void allow_reading(int rules, const std::filesystem::path& path) {
  std::error_code ignored;
  const bool is_folder = std::filesystem::is_directory(path, ignored);
  const landlock_path_beneath_attr rule{
      .allowed_access =
          LANDLOCK_ACCESS_FS_READ_FILE | (is_folder ? LANDLOCK_ACCESS_FS_READ_DIR : 0),
      .parent_fd = open(path.c_str(), O_PATH | O_CLOEXEC)};
  if (rule.parent_fd < 0) return;
  syscall(SYS_landlock_add_rule, rules, LANDLOCK_RULE_PATH_BENEATH, &rule, 0);
  close(rule.parent_fd);
}

bool restrict_files(const std::vector<std::string>& readable) {
  // All that the first version of Landlock knows. What later ones added, seccomp refuses.
  const landlock_ruleset_attr handled{.handled_access_fs = 2 * LANDLOCK_ACCESS_FS_MAKE_SYM - 1};
  const auto rules =
      static_cast<int>(syscall(SYS_landlock_create_ruleset, &handled, sizeof handled, 0));
  if (rules < 0) return false;
  for (const std::string& folder : readable) {
    allow_reading(rules, folder);
    // Packages link some of their data from elsewhere, and PROJ would do without it in silence.
    std::error_code error;
    for (std::filesystem::directory_iterator at(folder, error), end; !error && at != end;
         at.increment(error)) {
      if (std::error_code gone; at->is_symlink(gone) && at->is_regular_file(gone)) {
        allow_reading(rules, at->path());
      }
    }
  }
  const bool has_worked = syscall(SYS_landlock_restrict_self, rules, 0) == 0;
  close(rules);
  return has_worked;
}

// clang-format off
constexpr const char* harmless_calls[] = {
    // Open descriptors, and facts about files.
    "read", "readv", "pread64", "write", "writev", "lseek", "close", "ppoll",
    "sendto", "recvfrom", "fstat", "newfstatat", "statx", "faccessat", "getdents64",
    "getcwd", "readlinkat",
    "pipe2",  // The sanitizers write to a pipe to see whether an address is valid.
    // Memory.
    "brk", "mmap", "munmap", "mremap", "mprotect", "madvise",
    // Its own threads and signals.
    "futex", "set_robust_list", "rseq", "sched_yield", "sched_getaffinity", "exit",
    "exit_group", "rt_sigaction", "rt_sigprocmask", "rt_sigreturn", "sigaltstack",
    "restart_syscall",
    // Clocks, and facts about itself and the machine.
    "clock_gettime", "gettimeofday", "clock_nanosleep", "nanosleep", "getpid", "gettid",
    "getuid", "geteuid", "getgid", "getegid", "getrusage", "getrandom", "sysinfo",
    "uname",
    // Older calls. libseccomp leaves them out where the processor has none, as on ARM64.
    "poll", "stat", "lstat", "access", "readlink", "time", "getrlimit",
};
// clang-format on

// Those bits of an argument of 32 bits have that value.
scmp_arg_cmp has_bits(unsigned argument, uint32_t bits, uint32_t value) {
  return {.arg = argument, .op = SCMP_CMP_MASKED_EQ, .datum_a = bits, .datum_b = value};
}

bool restrict_calls() {
  void* const filter = seccomp_init(SCMP_ACT_ERRNO(EPERM));
  CHECK(filter != nullptr, "libseccomp made no filter");
  seccomp_attr_set(filter, SCMP_FLTATR_ACT_BADARCH, SCMP_ACT_KILL_PROCESS);
  const auto decide = [&](uint32_t verdict, const char* call, auto... conditions) {
    const int error = seccomp_rule_add(filter, verdict, seccomp_syscall_resolve_name(call),
                                       sizeof...(conditions), conditions...);
    CHECK(error == 0, "libseccomp refused the rule for {}: {}", call, error);
  };
  for (const char* call : harmless_calls) decide(SCMP_ACT_ALLOW, call);
  decide(SCMP_ACT_ALLOW, "openat", has_bits(2, O_ACCMODE | O_CREAT | O_TRUNC, O_RDONLY));
  // Threads, but no processes. A filter cannot see the flags of clone3, so glibc must fall back.
  decide(SCMP_ACT_ALLOW, "clone", has_bits(0, CLONE_THREAD, CLONE_THREAD));
  decide(SCMP_ACT_ERRNO(ENOSYS), "clone3");
  decide(SCMP_ACT_ALLOW, "tgkill", has_bits(0, UINT32_MAX, getpid()));  // For abort().
  // It may read its limits, but set none.
  decide(SCMP_ACT_ALLOW, "prlimit64", scmp_arg_cmp{.arg = 2, .op = SCMP_CMP_EQ, .datum_a = 0});
  // SQLite locks PROJ's database. Other commands could have signals sent to the node.
  for (const int command : {F_GETFD, F_SETFD, F_GETFL, F_GETLK, F_SETLK}) {
    decide(SCMP_ACT_ALLOW, "fcntl", has_bits(1, UINT32_MAX, command));
  }
  const bool has_worked = seccomp_load(filter) == 0;
  seccomp_release(filter);
  return has_worked;
}

}  // namespace

std::string confine_process(const std::vector<std::string>& readable) {
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);  // Then neither of the two needs root.
  const bool has_landlock = restrict_files(readable);
  const bool has_seccomp = restrict_calls();
  if (has_landlock) return has_seccomp ? "" : "seccomp";
  return has_seccomp ? "Landlock" : "Landlock and seccomp";
}

}  // namespace patchcensus
