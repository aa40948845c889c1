#include "sandbox/inside.h"

#include <malloc.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>
#include <csignal>
#include <fstream>
#include <mutex>

#include "base/bundle.h"
#include "base/bytes.h"
#include "base/text.h"
#include "sandbox/channel.h"
#include "sandbox/confinement.h"

namespace patchcensus {
namespace {

Channel& channel_to_node() {
  static Channel channel(sandbox_descriptor);
  return channel;
}

// Nothing here is worth a tidy end.
void end_unless(bool has_node) {
  if (!has_node) _exit(0);
}

Channel::Message next_message() {
  auto message = channel_to_node().receive(UINT64_MAX);
  if (!message) _exit(0);
  return std::move(*message);
}

void set_up(pid_t node) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  end_unless(getppid() == node);
  prctl(PR_SET_NAME, "gdal-sandbox");
  closefrom(sandbox_descriptor + 1);  // Libraries leave descriptors open in the node.
  const rlimit none{};
  setrlimit(RLIMIT_CORE, &none);
  std::ofstream("/proc/self/oom_score_adj") << 1000;  // Its loss costs the least.
  // Each read needs the same few buffers, which would otherwise be faulted in afresh.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
  mallopt(M_ARENA_MAX, 2);
}

}  // namespace

bool is_started_as_sandbox(int argc, char** argv) {
  return argc == 4 && std::string_view(argv[1]) == sandbox_command &&
         parse_number<pid_t>(argv[2]).has_value();
}

void serve_as_sandbox(char** argv, const std::function<Result<std::vector<std::string>>()>& prepare,
                      const RequestHandler& handler) {
  set_up(parse_number<pid_t>(argv[2]).value_or(0));
  bundle_folder() = argv[3];
  const Result<std::string> greeting = prepare().map(confine_process);
  end_unless(channel_to_node().send(greeting) && greeting.has_value());
  try {
    for (;;) end_unless(channel_to_node().send(handler(next_message().body)));
  } catch (const std::bad_alloc&) {
    _exit(status_without_memory);
  }
}

Result<std::string> ask_node(std::string_view request) {
  static std::mutex mutex;
  const std::lock_guard turn(mutex);
  end_unless(channel_to_node().send(Channel::Kind::request, request));
  return next_message().outcome();
}

Result<> reserve_in_node(uint64_t bytes) {
  Writer out;
  out.number(bytes);
  TRY(ask_node(out.take()));
  return {};
}

}  // namespace patchcensus
