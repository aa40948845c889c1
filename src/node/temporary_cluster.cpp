#include "node/temporary_cluster.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <csignal>
#include <cstring>
#include <fstream>

#include "node/local_processes.h"
#include "node/node_dir.h"
#include "store/files.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::string_view dir_prefix = "patchcensus-open-";
constexpr const char* keeper_lock = "keeper.lock";

// /tmp is often held in memory, and an imported map can be large.
fs::path temporary_root() {
  const char* chosen = std::getenv("TMPDIR");
  return chosen != nullptr && *chosen != '\0' ? chosen : "/var/tmp";
}

void remove_cluster(const fs::path& dir) {
  std::ignore = end_nodes(dir / "nodes", [](const std::string&) { return true; });
  std::ignore = remove_folder(dir);
}

bool is_our_own_folder(const fs::path& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) && status.st_uid == getuid();
}

// A user's own cluster may have such a name, and may even be a copy of a temporary one. So the lock
// must hold the folder's name. That is written under the lock, so a folder that is just being made
// is left alone too.
void remove_abandoned_clusters(const fs::path& root) {
  std::error_code cause;
  for (fs::directory_iterator at(root, cause), end; !cause && at != end; at.increment(cause)) {
    const fs::path& dir = at->path();
    if (dir.filename().string().starts_with(dir_prefix) && is_our_own_folder(dir) &&
        read_file(dir / keeper_lock) == dir.filename().string() &&
        FileLock::take(dir / keeper_lock, 0ms)) {
      remove_cluster(dir);
    }
  }
}

[[noreturn]] void keep(const fs::path& dir, int pipe) {
  setsid();
  for (const int number : {SIGHUP, SIGINT, SIGTERM}) std::signal(number, SIG_IGN);
  // Standard error stays open, so whoever reads it to its end knows that nothing is left.
  const int nothing = open("/dev/null", O_RDWR);
  dup2(nothing, STDIN_FILENO);
  dup2(nothing, STDOUT_FILENO);
  for (char byte = 0; read(pipe, &byte, 1) < 0 && errno == EINTR;) continue;
  remove_cluster(dir);
  _exit(0);
}

}  // namespace

Result<fs::path> make_temporary_cluster_dir() {
  std::error_code cause;
  const fs::path root = fs::canonical(temporary_root(), cause);
  std::string dir = root / fmt::format("{}XXXXXX", dir_prefix);
  if (cause || mkdtemp(dir.data()) == nullptr) {
    return fail(Problem::bad_input, "Cannot make a folder in {}; set TMPDIR to one with room.",
                temporary_root().string());
  }
  // The keeper inherits this lock, and holds it after we have let go.
  TRY_ASSIGN(const FileLock lock, FileLock::take(fs::path(dir) / keeper_lock, 0ms));
  std::ofstream(fs::path(dir) / keeper_lock) << fs::path(dir).filename().string();
  std::array<int, 2> ends{};
  const pid_t keeper = pipe2(ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (keeper < 0) {
    const char* reason = std::strerror(errno);
    std::ignore = remove_folder(dir);
    return fail(Problem::unavailable, "Cannot start a process ({}); end some others.", reason);
  }
  // Our end of the pipe is never closed on purpose.
  close(ends[keeper == 0 ? 1 : 0]);
  if (keeper == 0) keep(dir, ends[0]);
  remove_abandoned_clusters(root);
  return dir;
}

}  // namespace patchcensus
