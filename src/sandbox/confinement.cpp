#include "sandbox/confinement.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/landlock.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <cerrno>
#include <cstddef>
#include <filesystem>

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

#if defined(__x86_64__) || defined(__aarch64__)

// clang-format off
constexpr int harmless_calls[] = {
    // Open descriptors, and facts about files.
    SYS_read, SYS_readv, SYS_pread64, SYS_write, SYS_writev, SYS_lseek, SYS_close, SYS_ppoll,
    SYS_sendto, SYS_recvfrom, SYS_fstat, SYS_newfstatat, SYS_statx, SYS_faccessat, SYS_getdents64,
    SYS_getcwd, SYS_readlinkat,
    SYS_pipe2,  // The sanitizers write to a pipe to see whether an address is valid.
    // Memory.
    SYS_brk, SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_madvise,
    // Its own threads and signals.
    SYS_futex, SYS_set_robust_list, SYS_rseq, SYS_sched_yield, SYS_sched_getaffinity, SYS_exit,
    SYS_exit_group, SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_sigaltstack,
    SYS_restart_syscall,
    // Clocks, and facts about itself and the machine.
    SYS_clock_gettime, SYS_gettimeofday, SYS_clock_nanosleep, SYS_nanosleep, SYS_getpid, SYS_gettid,
    SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid, SYS_getrusage, SYS_getrandom, SYS_sysinfo,
    SYS_uname,
#ifdef __x86_64__
    SYS_poll, SYS_stat, SYS_lstat, SYS_access, SYS_readlink, SYS_time, SYS_getrlimit,
#endif
};
// clang-format on

#ifdef __x86_64__
constexpr uint32_t own_architecture = AUDIT_ARCH_X86_64;
#else
constexpr uint32_t own_architecture = AUDIT_ARCH_AARCH64;
#endif

// A program for seccomp. Each rule either allows the call, or leaves it to the next.
class CallFilter {
 public:
  CallFilter() {
    load(offsetof(seccomp_data, arch));
    steps_.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ, own_architecture, 1, 0));
    answer(SECCOMP_RET_KILL_PROCESS);
  }

  void decide(int call, uint32_t verdict) {
    skip_unless(call, 1);
    answer(verdict);
  }

  // If those bits of that argument have that value. Arguments are counted in halves of 32 bits.
  void allow_if(int call, size_t half, uint32_t bits, uint32_t value) {
    skip_unless(call, 4);
    load(offsetof(seccomp_data, args) + 4 * half);
    steps_.push_back(BPF_STMT(BPF_ALU | BPF_AND, bits));
    steps_.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ, value, 0, 1));
    answer(SECCOMP_RET_ALLOW);
  }

  // If that argument is a null pointer.
  void allow_without(int call, size_t argument) {
    skip_unless(call, 5);
    load(offsetof(seccomp_data, args) + 8 * argument);
    steps_.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ, 0, 0, 3));
    load(offsetof(seccomp_data, args) + 8 * argument + 4);
    steps_.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ, 0, 0, 1));
    answer(SECCOMP_RET_ALLOW);
  }

  [[nodiscard]] bool refuse_the_rest() {
    answer(SECCOMP_RET_ERRNO | EPERM);
    const sock_fprog program{static_cast<unsigned short>(steps_.size()), steps_.data()};
    return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
  }

 private:
  void load(uint32_t offset) { steps_.push_back(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset)); }
  void answer(uint32_t verdict) { steps_.push_back(BPF_STMT(BPF_RET, verdict)); }
  void skip_unless(int call, uint8_t steps) {
    load(offsetof(seccomp_data, nr));
    steps_.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ, static_cast<uint32_t>(call), 0, steps));
  }

  std::vector<sock_filter> steps_;
};

bool restrict_calls() {
  constexpr uint32_t all = UINT32_MAX;
  CallFilter filter;
  for (const int call : harmless_calls) filter.decide(call, SECCOMP_RET_ALLOW);
  constexpr uint32_t changes_a_file = O_ACCMODE | O_CREAT | O_TRUNC;
  filter.allow_if(SYS_openat, 4, changes_a_file, O_RDONLY);
  // Threads, but no processes. A filter cannot see the flags of clone3, so glibc must fall back.
  filter.allow_if(SYS_clone, 0, CLONE_THREAD, CLONE_THREAD);
  filter.decide(SYS_clone3, SECCOMP_RET_ERRNO | ENOSYS);
  filter.allow_if(SYS_tgkill, 0, all, getpid());  // For abort().
  filter.allow_without(SYS_prlimit64, 2);
  // SQLite locks PROJ's database. Other commands could have signals sent to the node.
  for (const int command : {F_GETFD, F_SETFD, F_GETFL, F_GETLK, F_SETLK}) {
    filter.allow_if(SYS_fcntl, 2, all, command);
  }
  return filter.refuse_the_rest();
}

#else

bool restrict_calls() {
  return false;
}

#endif

}  // namespace

std::string confine_process(const std::vector<std::string>& readable) {
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);  // Then neither of the two needs root.
  const bool has_landlock = restrict_files(readable);
  const bool has_seccomp = restrict_calls();
  if (has_landlock) return has_seccomp ? "" : "seccomp";
  return has_seccomp ? "Landlock" : "Landlock and seccomp";
}

}  // namespace patchcensus
