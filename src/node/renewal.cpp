#include "node/renewal.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>
#include <cstring>
#include <filesystem>
#include <future>
#include <sstream>
#include <thread>
#include <vector>

#include "base/bundle.h"
#include "base/hang_watch.h"
#include "node/logging.h"
#include "sandbox/sandbox.h"
#include "sandbox/sandbox_process.h"
#include "store/deadlines.h"
#include "store/files.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration look_every = 2s;

// A read that is only slow should not cost the node all its other work.
constexpr Duration lost_for_good_after = 45s;

constexpr Duration time_for_children_to_end = 1s;

struct LossWatch {
  AsioLoop& loop;
  RenewalSettings settings;
  std::function<void()> then;
  int lost = 0;
  Instant last_with_room = loop.now();

  void look() {
    const int before = std::exchange(lost, loop.lost_threads() + threads_lost_in_a_folder());
    if (lost == 0 || (bytes_of_lost_threads() <= settings.most_lost_bytes &&
                      memory_with_sandboxes_bytes() <= settings.most_process_bytes)) {
      last_with_room = loop.now();
    }
    if (lost > before) {
      spdlog::warn("{} of this node's threads hang, and others take their place; check the store.",
                   lost);
    }
    const bool is_for_good = loop.now() - last_with_room > lost_for_good_after;
    if (lost <= settings.most_lost_threads && !is_for_good) {
      return loop.after(look_every, [next = *this]() mutable { next.look(); });
    }
    spdlog::error("This node starts anew, to free the {} threads that hang.", lost);
    then();
  }
};

}  // namespace

void watch_lost_threads(AsioLoop& loop, RenewalSettings settings, std::function<void()> then) {
  LossWatch{loop, settings, std::move(then)}.look();
}

void execute_anew() {
  end_sandboxes_for_good();
  std::vector<std::string> words;
  std::istringstream line(read_file("/proc/self/cmdline").value_or(""));
  for (std::string word; std::getline(line, word, '\0');) words.push_back(word);
  std::vector<char*> pointers;
  pointers.reserve(words.size() + 1);
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);

  // Libraries leave descriptors open, and a socket that is inherited would keep its port.
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", ignored)) {
    const int descriptor = std::atoi(entry.path().filename().c_str());
    if (descriptor > STDERR_FILENO) fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  }
  // The wheel's program finds its libraries by its own path. So once pip has replaced it, only the
  // new one can start.
  if (bundled("libgdal.so")) execv(installed_program().c_str(), pointers.data());
  // The path keeps the process's name. It is gone if a new package has replaced the program.
  execv(std::filesystem::read_symlink("/proc/self/exe", ignored).c_str(), pointers.data());
  execv("/proc/self/exe", pointers.data());
  spdlog::error("This node cannot start anew ({}), and ends.", std::strerror(errno));
  finish_logging();
  _exit(1);
}

// Each has a thread, since one may hang in the same read that made the node start anew.
void collect_earlier_children() {
  const auto give_up = std::chrono::steady_clock::now() + time_for_children_to_end;
  std::istringstream children(read_file("/proc/thread-self/children").value_or(""));
  for (pid_t child = 0; children >> child;) {
    std::packaged_task<void()> collect([child] {
      while (waitpid(child, nullptr, 0) < 0 && errno == EINTR) continue;
    });
    const std::future<void> collected = collect.get_future();
    std::thread(std::move(collect)).detach();
    collected.wait_until(give_up);
  }
}

}  // namespace patchcensus
