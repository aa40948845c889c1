#include "engine/lane_thread.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <unistd.h>
#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"
#include "engine/silence.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_pause = 20ms;
constexpr Duration longest_pause = 400ms;

// The loop handles events in the order of their coming, so a user's request waits behind these.
// The costliest messages take it 25 ms for each MiB. Further ones wait in the lane's server, which
// has a ceiling and slows their senders.
constexpr uint64_t most_unhandled_bytes = 2 << 20;

uint64_t bytes_of(const std::vector<LaneEvent>& events) {
  uint64_t bytes = events.size() * sizeof(LaneEvent);
  for (const LaneEvent& event : events) bytes += event.bytes.size();
  return bytes;
}

Instant clock_now() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

uint64_t fresh_seed() {
  std::random_device device;
  return uint64_t{device()} << 32 | device();
}

// So that a thousand workers do not act in step.
Duration jittered(Duration typical, std::mt19937_64& random) {
  return typical / 2 + Duration(random() % typical.count());
}

// Wakes whoever waits on the socket, and makes closing it discard what is unsent.
void abandon(int socket) {
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  shutdown(socket, SHUT_RDWR);
}

}  // namespace

LaneThread::LaneThread(const NatsSettings& settings, Lane lane, std::unique_ptr<NatsDialer> dialer)
    : settings_(settings),
      url_(settings.lane_urls[lane]),
      dialer_(std::move(dialer)),
      wake_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      random_(fresh_seed()) {
  CHECK(wake_descriptor_ >= 0, "no descriptor is left for the lane at {}", url_);
}

LaneThread::~LaneThread() {
  if (!stopping_) ask_to_stop(clock_now());
  std::unique_lock lock(mutex_);
  if (!disconnected_.wait_until(lock, stop_deadline_, [&] { return socket_ < 0; })) {
    abandon(socket_);
  }
  lock.unlock();
  if (thread_.joinable()) thread_.join();
  close(wake_descriptor_);
}

void LaneThread::start(Report report) {
  report_ = std::move(report);
  thread_ = std::thread([this] { run(); });
}

void LaneThread::on_handled(uint64_t bytes) {
  if (unhandled_bytes_.fetch_sub(bytes) > most_unhandled_bytes) eventfd_write(wake_descriptor_, 1);
}

void LaneThread::submit(uint64_t session, LaneCommand command) {
  std::unique_lock lock(mutex_);
  if (session != session_ || socket_ < 0) return;
  const bool is_first = commands_.empty();
  commands_.push_back(std::move(command));
  lock.unlock();
  if (is_first) eventfd_write(wake_descriptor_, 1);
}

bool LaneThread::connected() {
  const std::lock_guard lock(mutex_);
  return socket_ >= 0;
}

void LaneThread::cut(uint64_t signs_of_life) {
  const std::lock_guard lock(mutex_);
  if (socket_ < 0 || signs_of_life != signs_of_life_) return;
  was_cut_ = true;
  abandon(socket_);
}

void LaneThread::ask_to_stop(Instant deadline) {
  stop_deadline_ = deadline;
  stopping_ = true;
  eventfd_write(wake_descriptor_, 1);
}

void LaneThread::run() {
  Duration pause = first_pause;
  std::string last_reason;
  while (!stopping_) {
    const Result<> outcome = connect_and_serve();
    if (outcome || stopping_) return;
    if (std::exchange(up_, false)) {
      report_(session_, {{.kind = LaneEvent::Kind::down}}, 0);
      pause = first_pause;
      last_reason.clear();
    }
    if (std::exchange(last_reason, outcome.error().message) != outcome.error().message) {
      spdlog::warn("The lane at {} is down ({}); trying it again.", url_, last_reason);
    }
    std::ignore = wait(-1, false, false, clock_now() + jittered(pause, random_));
    pause = std::min(2 * pause, longest_pause);
  }
}

Result<> LaneThread::connect_and_serve() {
  const std::string name = fmt::format("{:016x}.{:016x}", random_(), random_());
  TRY_ASSIGN(const auto connection, dialer_->dial(Session::subjects(settings_, name)));
  Session session(*connection, settings_, name);
  set_socket(connection->socket());
  Result<> outcome = stopping_ ? Result<>() : serve(*connection, session);
  abandon(connection->socket());
  set_socket(-1);
  if (!outcome && was_cut_) return fail(Problem::unavailable, "its server fell silent");
  return outcome;
}

void LaneThread::set_socket(int socket) {
  const std::lock_guard lock(mutex_);
  socket_ = socket;
  commands_.clear();
  if (socket < 0) return disconnected_.notify_all();
  ++session_;
  ++signs_of_life_;
  was_cut_ = false;
}

// Returns without an error only when asked to stop.
Result<> LaneThread::serve(NatsConnection& connection, Session& session) {
  const Duration ping_period = vigilance_of(settings_.control).ping_period;
  Instant ping_at = next_beat(clock_now(), ping_period);
  lag_meter_.forget_pings();
  bytes_before_pings_.clear();
  echoed_bytes_ = 0;
  while (true) {
    const Instant now = clock_now();
    const bool was_last = obey_commands(session, now);
    if (was_last && session.finish()) return {};
    if (now >= ping_at) {
      session.ping();
      lag_meter_.on_ping(ping_at, now);
      bytes_before_pings_.push_back(connection.departed_bytes());
      ping_at = next_beat(now, ping_period);
    }
    session.advance(now);
    unechoed_bytes_ = connection.published_bytes() - echoed_bytes_;
    TRY(connection.write());
    const bool may_read = was_last || unhandled_bytes_ <= most_unhandled_bytes;
    if (!may_read) ++signs_of_life_;  // That silence is not the server's.
    if (wait(connection.socket(), may_read, connection.has_unwritten(), ping_at))
      TRY(listen(connection, session));
  }
}

// Returns true if the thread has been asked to stop, so that these were the last commands.
bool LaneThread::obey_commands(Session& session, Instant now) {
  const bool stopping = stopping_;
  std::unique_lock lock(mutex_);
  std::vector<LaneCommand> commands = std::exchange(commands_, {});
  lock.unlock();
  for (LaneCommand& command : commands) session.obey(std::move(command), now);
  return stopping;
}

Result<> LaneThread::listen(NatsConnection& connection, Session& session) {
  const Instant now = clock_now();
  std::vector<LaneEvent> events;
  Result<> outcome = connection.read([&](const Incoming& incoming) {
    if (session.is_echo(incoming)) on_echo(now);
    session.take(incoming, now, events);
  });
  ++signs_of_life_;
  if (!events.empty()) {
    up_ = true;  // A session's first event says so.
    const uint64_t bytes = bytes_of(events);
    unhandled_bytes_ += bytes;
    report_(session_, std::move(events), bytes);
  }
  return outcome;
}

void LaneThread::on_echo(Instant now) {
  lag_meter_.on_echo(now);
  if (bytes_before_pings_.empty()) return;
  echoed_bytes_ = bytes_before_pings_.front();
  bytes_before_pings_.pop_front();
}

// Whether there is something to read, be it only the connection's end.
bool LaneThread::wait(int socket, bool to_read, bool to_write, Instant until) {
  const auto awaited = static_cast<short>((to_read ? POLLIN : 0) | (to_write ? POLLOUT : 0));
  std::array<pollfd, 2> watched = {pollfd{.fd = wake_descriptor_, .events = POLLIN},
                                   pollfd{.fd = socket, .events = awaited}};
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(until - clock_now());
  poll(watched.data(), watched.size(), static_cast<int>(std::max(timeout, 0ms).count()));
  eventfd_t wakes = 0;
  if (watched[0].revents != 0) eventfd_read(wake_descriptor_, &wakes);
  return (watched[1].revents & ~POLLOUT) != 0;
}

}  // namespace patchcensus
