#include "net/asio_loop.h"

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>

#include "base/block_cache.h"
#include "net/user_pool.h"

namespace patchcensus {

namespace asio = boost::asio;

namespace {

void await_signals(asio::signal_set& signals, std::function<void()> then) {
  signals.async_wait([&signals, then = std::move(then)](boost::system::error_code error, int) {
    if (error) return;
    await_signals(signals, then);
    then();
  });
}

}  // namespace

struct AsioLoop::Parts {
  Parts(size_t threads, std::optional<Duration> idle_limit)
      : pool(
            {.threads = threads, .threads_per_user = (threads + 1) / 2, .idle_limit = idle_limit}) {
  }

  asio::io_context io{1};  // One thread runs it, so its posts to itself need no lock.
  asio::executor_work_guard<asio::io_context::executor_type> stay_when_idle{io.get_executor()};
  asio::signal_set signals{io};
  UserPool pool;
  int lost_threads = 0;
};

AsioLoop::AsioLoop(int offload_threads, std::optional<Duration> idle_limit)
    : parts_(std::make_unique<Parts>(offload_threads, idle_limit)) {}

AsioLoop::~AsioLoop() {
  join_offloads();
}

Instant AsioLoop::now() const {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

void AsioLoop::after(Duration delay, std::function<void()> then) {
  if (delay <= Duration::zero()) {
    asio::post(parts_->io, std::move(then));
    return;
  }
  auto timer = std::make_shared<asio::steady_timer>(parts_->io, delay);
  timer->async_wait([timer, then = std::move(then)](boost::system::error_code) { then(); });
}

void AsioLoop::offload(std::function<void()> work, std::function<void()> then) {
  offload_as("", std::move(work), std::move(then));
}

void AsioLoop::offload_as(const std::string& user, std::function<void()> work,
                          std::function<void()> then) {
  parts_->pool.post(user,
                    [&io = parts_->io, work = std::move(work), then = std::move(then)]() mutable {
                      work();
                      work = nullptr;  // What it holds is let go before the logic hears of it.
                      asio::post(io, std::move(then));
                    });
}

void AsioLoop::count_lost_thread(const std::string& user, int change) {
  parts_->lost_threads += change;
  count_waiting_thread(user, change);
}

void AsioLoop::count_waiting_thread(const std::string& user, int change) {
  parts_->pool.count_lost_thread(user, change);
}

int AsioLoop::lost_threads() const {
  return parts_->lost_threads;
}

void AsioLoop::run() {
  while (!parts_->io.stopped()) {
    BlockCache for_a_while;  // Blocks kept for longer would cut the free memory into pieces.
    parts_->io.run_for(std::chrono::milliseconds(200));
  }
  parts_->io.restart();
}

void AsioLoop::stop() {
  parts_->io.stop();
}

void AsioLoop::join_offloads() {
  parts_->pool.join();
}

void AsioLoop::abandon_offloads() {
  parts_->pool.abandon();
}

void AsioLoop::on_stop_signal(std::function<void()> then) {
  parts_->signals.add(SIGTERM);
  parts_->signals.add(SIGINT);
  await_signals(parts_->signals, std::move(then));
}

asio::io_context& AsioLoop::io_context() {
  return parts_->io;
}

}  // namespace patchcensus
