#include "sandbox/watched_sandbox.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>
#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>

#include "base/bytes.h"
#include "base/hang_watch.h"
#include "base/memory_ceiling.h"
#include "base/sanitizers.h"
#include "net/time_account.h"
#include "sandbox/stand_in.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration look_every = 10ms;

// A longer gap between two looks means that the node was paused, or was busy for the sandbox.
constexpr Duration longest_gap_that_counts = 100ms;

// It is replaced before its task is taken to hang (base/hang_watch.h).
constexpr Duration longest_silence = 10s;

// A backup copy often calls off a task in the middle of an ordinary read, and the sandbox is then
// still of use to the next task.
constexpr Duration time_to_finish_if_called_off = 1s;

// Loading GDAL takes a tenth of a second.
constexpr Duration time_to_start = 30s;

// One that holds more than this may have to make room. One with an ordinary file holds about 30 MB.
constexpr uint64_t large_bytes = 96 << 20;

// A sanitizer's own records take several times the time and the memory.
constexpr int sanitizer_factor = is_sanitized ? 6 : 1;

std::atomic<uint64_t> held_by_all_bytes = 0;
std::atomic<uint64_t> held_by_resting_bytes = 0;
constinit thread_local Duration time_of_this_thread{};

Instant now() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

bool is_crash(int status) {
  constexpr int own_faults[] = {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGSYS, SIGTRAP};
  return WIFEXITED(status) || std::ranges::count(own_faults, WTERMSIG(status)) > 0;
}

// Whether the node has run out of room altogether for a sandbox of that size.
bool is_full(uint64_t all_bytes, uint64_t own_bytes) {
  const uint64_t quarter = limit_of_all_tasks_bytes() / 4;
  return all_bytes > std::max(6 * quarter, own_bytes + 3 * quarter);
}

}  // namespace

Duration sandbox_time_of_this_thread() {
  return time_of_this_thread;
}

Result<std::unique_ptr<WatchedSandbox>> WatchedSandbox::start() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return fail(Problem::unavailable, "A node cannot make a socket ({}); check its limits.",
                std::strerror(errno));
  }
  auto process = SandboxProcess::start(ends[1]);
  close(ends[1]);
  if (process) return std::make_unique<WatchedSandbox>(std::move(*process), ends[0]);
  close(ends[0]);
  return fail(process.error());
}

WatchedSandbox::WatchedSandbox(std::unique_ptr<SandboxProcess> process, int descriptor)
    : process_(std::move(process)), channel_(descriptor, [this] { return may_go_on(); }) {}

WatchedSandbox::~WatchedSandbox() {
  process_->end();
  hold(0);
}

WatchedSandbox::Reply WatchedSandbox::call(const SandboxTerms& terms, std::string_view request,
                                           uint64_t most_reply_bytes, MemoryTurn& turn) {
  allowance_ = {.time_left = time_to_start,
                .memory_bytes = sanitizer_factor * terms.memory_bytes,
                .terms = &terms,
                .turn = &turn};
  last_look_ = now();
  hold(held_bytes_);
  if (!is_ready_) {
    if (Reply greeting = greet(terms); !greeting || !*greeting) return greeting;
  }
  allowance_.time_left = sanitizer_factor * terms.processor_time;
  allowance_.time_to_earn = Pulse::longest_loop;
  limit_memory(terms.memory_bytes);
  return exchange(request, most_reply_bytes);
}

void WatchedSandbox::limit_memory(uint64_t bytes) {
  allowance_.memory_bytes = sanitizer_factor * bytes;
  // This is only for a node that is late to look. It lies far above the limit, since a library that
  // is refused memory may go on without a part of the file.
  if (!is_sanitized) process_->limit_data(2 * bytes + (256 << 20));
}

WatchedSandbox::Reply WatchedSandbox::greet(const SandboxTerms& terms) {
  Reply greeting = await_reply(brief_message_bytes);
  if (!greeting || !*greeting) return greeting;
  static std::atomic_flag has_warned;
  if (!(*greeting)->empty() && !has_warned.test_and_set()) {
    spdlog::warn("This kernel does not offer {}, so GDAL is less well confined; see SECURITY.md.",
                 **greeting);
  }
  if (terms.new_handler) handler_ = terms.new_handler();
  if (!terms.opening.empty()) greeting = exchange(terms.opening, brief_message_bytes);
  is_ready_ = greeting && *greeting;
  return greeting;
}

WatchedSandbox::Reply WatchedSandbox::exchange(std::string_view request,
                                               uint64_t most_reply_bytes) {
  return channel_.send(Channel::Kind::request, request) ? await_reply(most_reply_bytes) : end();
}

WatchedSandbox::Reply WatchedSandbox::await_reply(uint64_t most_reply_bytes) {
  while (auto message = channel_.receive(std::max(most_reply_bytes, brief_message_bytes))) {
    show_life();
    if (message->kind != Channel::Kind::request) {
      look();  // So that the verdict on its memory does not depend on when we looked.
      if (fault_ == Fault::out_of_memory) break;
      fault_.reset();
      return Reply(tl::in_place, std::move(*message).outcome());
    }
    if (allowance_.terms->reserve_extra) {  // Such a request earns no time.
      if (channel_.send(grant_memory(message->body))) continue;
      break;
    }
    const Result<std::string> answer = answer_to(message->body);
    if (fault_) break;
    hold(held_bytes_);  // It may have rested meanwhile.
    const auto bytes = static_cast<int64_t>(answer ? answer->size() : 0);
    const Duration earned = std::min(
        allowance_.time_to_earn, time_earned_per_request + time_earned_per_mib * bytes / (1 << 20));
    allowance_.time_left += earned;
    allowance_.time_to_earn -= earned;
    if (!channel_.send(answer)) break;
  }
  return end();
}

Result<std::string> WatchedSandbox::answer_to(std::string_view request) {
  if (!handler_) return fail(Problem::denied, "it has no files");
  Errand errand{Pulse::of_this_thread()};
  if (errand.pulse == nullptr) return handler_(request);
  const StandIn stand_in([&] { look_during(errand); });
  return handler_(request);
}

Result<std::string> WatchedSandbox::grant_memory(std::string_view request) {
  constexpr uint64_t most_bytes = uint64_t{1} << 50;  // So that no sum overflows.
  const uint64_t bytes = std::min(Reader(request).number(), most_bytes);
  TRY(allowance_.terms->reserve_extra(bytes));
  limit_memory(allowance_.terms->memory_bytes + bytes);
  return "";
}

// A read that hangs must cost no more than its thread. So a large sandbox then gives way to others
// like an idle one. It is not ended without need, since a store may be merely that slow.
void WatchedSandbox::look_during(Errand& errand) {
  const uint64_t signs = errand.pulse->signs();
  const bool is_silent = std::exchange(errand.signs_seen, signs) == signs;
  errand.silence = is_silent ? errand.silence + StandIn::period : Duration{};
  if (errand.pulse->is_called_off()) errand.called_off_for += StandIn::period;

  if (errand.called_off_for > time_to_finish_if_called_off) {
    fault_ = Fault::called_off;
  } else if (held_bytes_ > large_bytes && (errand.silence > hang_limit || resting_bytes_ > 0)) {
    rest();
    allowance_.turn->give_up();
    if (!is_below_ceiling(bytes_of_all_tasks() + held_by_resting_bytes)) fault_ = Fault::no_room;
  }
  if (!fault_) return;
  std::ignore = end();
  allowance_.turn->give_up();
}

// A sandbox whose message is malformed or too long is still alive, and that counts as its crash.
tl::unexpected<WatchedSandbox::Fault> WatchedSandbox::end() {
  const int status = process_->end();
  bytes_at_its_end_ = std::max(bytes_at_its_end_, held_bytes_);
  hold(0);
  if (fault_) return tl::unexpected(*fault_);
  if (WIFEXITED(status) && WEXITSTATUS(status) == status_without_memory) {
    return tl::unexpected(Fault::out_of_memory);
  }
  const bool has_crashed = is_ready_ && (is_crash(status) || channel_.has_met_nonsense());
  return tl::unexpected(has_crashed ? Fault::crashed : Fault::lost);
}

bool WatchedSandbox::may_go_on() {
  if (now() - last_look_ >= look_every) look();
  return !fault_;
}

void WatchedSandbox::look() {
  const Instant before = std::exchange(last_look_, now());
  const Duration passed = last_look_ - before;
  const ProcessUse use = process_->use();
  const Duration used = std::max(use.processor_time - time_charged_, Duration{});
  charge(used);
  hold(use.private_bytes / sanitizer_factor);
  has_been_large_ = use.peak_bytes / sanitizer_factor > 2 * large_bytes;
  const bool is_silent = use.is_asleep && used == Duration{};
  allowance_.silence =
      is_silent ? allowance_.silence + std::min(passed, longest_gap_that_counts) : Duration{};
  if (is_called_off()) allowance_.called_off_for += passed;

  if (use.peak_bytes > allowance_.memory_bytes) {
    fault_ = Fault::out_of_memory;
  } else if (allowance_.time_left < Duration{}) {
    fault_ = is_ready_ ? Fault::out_of_time : Fault::lost;
  } else if (allowance_.called_off_for > time_to_finish_if_called_off) {
    fault_ = Fault::called_off;
  } else if (must_make_room()) {
    fault_ = Fault::no_room;
  } else if (allowance_.silence > longest_silence) {
    fault_ = Fault::lost;
  }
}

void WatchedSandbox::charge(Duration processor_time) {
  if (processor_time == Duration{}) return;
  time_charged_ += processor_time;
  time_of_this_thread += processor_time;
  allowance_.time_left -= processor_time;
  if (Pulse* const pulse = Pulse::of_this_thread()) pulse->on_processor_time(processor_time);
  TimeAccount* const account = account_of_this_thread();
  if (account == nullptr) return;
  account->charge(processor_time, last_look_);
  if (account->is_overdrawn() && !std::exchange(has_low_priority_, true)) {
    process_->lower_priority();
  }
  if (!account->must_rest()) return;
  process_->set_paused(true);
  account->rest();
  process_->set_paused(false);
}

void WatchedSandbox::hold(uint64_t bytes) {
  held_by_all_bytes += bytes - std::exchange(held_bytes_, bytes);
  held_by_resting_bytes -= std::exchange(resting_bytes_, 0);
  part_.set(static_cast<int64_t>(bytes));
}

uint64_t WatchedSandbox::rest() {
  held_by_resting_bytes += held_bytes_ - std::exchange(resting_bytes_, held_bytes_);
  part_.set(0);
  return held_bytes_;
}

// The one whose turn it is goes on, unless the node has run out of room altogether.
bool WatchedSandbox::must_make_room() const {
  if (held_bytes_ <= large_bytes || !are_tasks_past_their_limit()) return false;
  return !allowance_.turn->ask() || is_full(bytes_of_all_tasks(), held_bytes_);
}

bool WatchedSandbox::would_have_room() const {
  return !is_full(bytes_of_all_tasks() + bytes_at_its_end_, bytes_at_its_end_);
}

uint64_t WatchedSandbox::bytes_of_all() {
  return held_by_all_bytes;
}

}  // namespace patchcensus
