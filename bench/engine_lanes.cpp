// Measures the engine alone, with real servers and one process for each worker: what idling costs,
// how fast tasks get through, and whether a crowded machine makes lanes flap.
//
//     engine_lanes [WORKERS [LANES]]
#include <spdlog/spdlog.h>
#include <algorithm>
#include <deque>
#include <set>
#include <sstream>

#include "base/bytes.h"
#include "net/asio_loop.h"
#include "store/files.h"
#include "support/nats_server.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

NatsSettings settings_of(std::string address, std::vector<std::string> urls) {
  return {.lane_urls = std::move(urls),
          .user = NatsServer::user,
          .password = NatsServer::password,
          .address = std::move(address)};
}

void compute_for(Duration duration) {
  const auto used = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  };
  for (const auto end = used() + duration; used() < end;) continue;
}

// A task is  number | microseconds of work | bytes of reply,  and a reply begins with the number.
// An empty message says that a worker's lane has come up.
struct Worker final : EngineListener {
  void on_lane_up(Lane lane) override {
    engine->pull(lane, open_queue);
    engine->pull(lane, pool_queue);
    engine->send(lane, control_address, "");
  }
  void on_lane_down(Lane /*lane*/) override {}
  void on_message(Lane /*lane*/, std::string /*message*/) override {}
  void on_task(Lane lane, Delivery delivery) override {
    const Queue queue = delivery.queue;
    const std::string& task = delivery.task;
    engine->accept(lane, delivery.receipt);
    Reader reader(task);
    Writer reply;
    reply.number(reader.number());
    const Duration work(reader.number());
    const auto compute = [work, start = reply.take(), size_bytes = reader.number()] {
      compute_for(work);
      std::string bytes = start;
      bytes.resize(size_bytes);
      return bytes;
    };
    offload_for(loop, compute, [this, lane, queue](std::string bytes) {
      engine->send(lane, control_address, std::move(bytes));
      engine->pull(lane, queue);
    });
  }

  Queue pool_queue = 0;
  AsioLoop loop{2};
  std::unique_ptr<NatsEngine> engine;
};

class Bench final : EngineListener {
 public:
  Bench(size_t workers, size_t lanes) : servers_(lanes), pools_(std::max<size_t>(workers / 4, 1)) {
    std::vector<std::string> urls;
    for (const NatsServer& server : servers_) urls.push_back(server.url());
    NatsSettings settings = settings_of("bench", urls);
    settings.control = true;
    for (Lane lane = 0; lane < lanes; ++lane) settings.own_lanes.insert(lane);
    settings.queues = 1 + pools_;
    engine_ = open_nats_engine(loop_, settings).value();
    engine_->start(*this);
    run_until([&] { return own_ups_ == lanes; });
    for (size_t index = 0; index < workers; ++index) {
      std::vector<std::string> words = {"/proc/self/exe", "--worker", std::to_string(index),
                                        std::to_string(1 + index % pools_)};
      words.insert(words.end(), urls.begin(), urls.end());
      workers_.emplace_back(words);
    }
    run_until([&] { return worker_ups_ >= workers * lanes; });
  }

  void measure_idling() {
    const double workers_before = core_seconds(workers_);
    const double servers_before = core_seconds(servers_);
    const Instant end = loop_.now() + 10s;
    loop_.after(10s, [&] { loop_.stop(); });
    run_until([&] { return loop_.now() >= end; });
    const std::string status = read_file(fmt::format("/proc/{}/status", workers_[0].pid())).value();
    const auto field = [&](std::string_view name) {
      return std::stoi(status.substr(status.find(name) + name.size()));
    };
    fmt::print("idle: workers {:.2f} cores, servers {:.2f}; a worker has {} threads and {} kB\n",
               (core_seconds(workers_) - workers_before) / 10,
               (core_seconds(servers_) - servers_before) / 10, field("Threads:"),
               field("RssAnon:"));
  }

  struct Load {
    const char* name;
    size_t rounds;
    size_t tasks;
    bool pooled;
    Duration work;
    size_t reply_bytes;
  };

  void measure(const Load& load) {
    const size_t ups_before = worker_ups_ + own_ups_;
    std::vector<double> times;
    while (times.size() < load.rounds) times.push_back(1e3 * run_round(load).count());
    std::ranges::sort(times);
    fmt::print("{}: {:.2f} ms ({:.2f} to {:.2f}), {} reconnections\n", load.name,
               times[times.size() / 2], times.front(), times.back(),
               worker_ups_ + own_ups_ - ups_before);
    std::fflush(stdout);
  }

  void measure_restart() {
    const size_t goal = worker_ups_ + workers_.size();
    servers_[0].kill();
    const Instant begun = loop_.now();
    servers_[0].start();
    run_until([&] { return worker_ups_ >= goal; });
    fmt::print("all are back on a restarted server: {:.2f} s\n",
               Seconds(loop_.now() - begun).count());
  }

 private:
  template <class Processes>
  static double core_seconds(const Processes& processes) {
    double seconds = 0;
    for (const auto& process : processes) {
      clockid_t clock{};
      timespec time{};
      if (clock_getcpuclockid(process.pid(), &clock) == 0) clock_gettime(clock, &time);
      seconds += time.tv_sec + time.tv_nsec / 1e9;
    }
    return seconds;
  }

  Seconds run_round(const Load& load) {
    const Instant begun = loop_.now();
    for (size_t index = 0; index < load.tasks; ++index) {
      Writer task;
      task.number(*unanswered_.insert(++tasks_made_).first);
      task.number(load.work.count());
      task.number(load.reply_bytes);
      engine_->enqueue(0, load.pooled ? 1 + tasks_made_ % pools_ : open_queue, task.take());
    }
    // Nothing here publishes a task again, so a lane that flaps ends the round.
    run_until([&, ups = worker_ups_ + own_ups_] {
      return unanswered_.empty() || worker_ups_ + own_ups_ > ups;
    });
    unanswered_.clear();
    return loop_.now() - begun;
  }

  void run_until(std::function<bool()> condition) {
    condition_ = std::move(condition);
    while (!condition_()) loop_.run();
  }

  void on_lane_up(Lane /*lane*/) override {
    ++own_ups_;
    if (condition_()) loop_.stop();
  }
  void on_message(Lane /*lane*/, std::string message) override {
    worker_ups_ += message.empty() ? 1 : 0;
    unanswered_.erase(Reader(message).number());
    if (condition_()) loop_.stop();
  }
  void on_lane_down(Lane /*lane*/) override {}
  void on_task(Lane /*lane*/, Delivery /*delivery*/) override {}

  std::deque<NatsServer> servers_;
  std::deque<ChildProcess> workers_;
  const size_t pools_;
  AsioLoop loop_{1};
  std::unique_ptr<NatsEngine> engine_;
  std::function<bool()> condition_;
  size_t own_ups_ = 0;
  size_t worker_ups_ = 0;
  uint64_t tasks_made_ = 0;
  std::set<uint64_t> unanswered_;
};

void run(const std::vector<std::string>& words) {
  spdlog::set_level(spdlog::level::err);
  if (words.size() > 3 && words[0] == "--worker") {
    Worker worker;
    worker.pool_queue = std::stoul(words[2]);
    const NatsSettings settings = settings_of(words[1], {words.begin() + 3, words.end()});
    worker.engine = open_nats_engine(worker.loop, settings).value();
    worker.engine->start(worker);
    return worker.loop.run();
  }
  Bench bench(words.empty() ? 1'000 : std::stoul(words[0]),
              words.size() < 2 ? 3 : std::stoul(words[1]));
  bench.measure_idling();
  bench.measure({"one task, pools", 500, 1, true, 0ms, 100});
  bench.measure({"one task, open queue", 500, 1, false, 0ms, 100});
  bench.measure({"8,000 empty tasks, short replies, pools", 7, 8'000, true, 0ms, 100});
  bench.measure({"8,000 empty tasks, 16 kB replies, pools", 7, 8'000, true, 0ms, 16'000});
  bench.measure({"8,000 empty tasks, 16 kB replies, open queue", 7, 8'000, false, 0ms, 16'000});
  bench.measure({"one reply of 500 MB", 3, 1, true, 0ms, 500'000'000});
  bench.measure({"8,000 tasks that compute for 20 ms", 2, 8'000, true, 20ms, 16'000});
  bench.measure_restart();
}

}  // namespace
}  // namespace patchcensus

int main(int count, char** words) {
  patchcensus::run({words + 1, words + count});
}
