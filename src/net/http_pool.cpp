#include "net/http_pool.h"

#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>
#include <algorithm>
#include <deque>
#include <system_error>
#include <thread>
#include <unordered_map>

#include "base/check.h"
#include "net/http_exchange.h"
#include "net/offload_pool.h"

namespace patchcensus {
namespace {

// One thread decrypts about a gigabyte a second. With this much in flight it may be near that.
constexpr uint64_t bytes_that_fill_a_thread = 16 << 20;
constexpr int cores_per_thread = 2;

// A bucket has many addresses, and its name gives a few of them at a time.
constexpr long look_up_again_after_seconds = 5;

uint64_t weight_of(const HttpPool::Transfer& transfer) {
  return std::clamp(transfer.likely_bytes, HttpPool::least_weight_bytes,
                    HttpPool::bytes_in_flight_per_thread / 4);
}

size_t most_threads_of_a_pool() {
  cpu_set_t cores;
  const int count = sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
  return std::clamp(count / cores_per_thread, 1, 8);
}

}  // namespace

struct HttpPool::Inbox {
  std::mutex mutex;
  std::condition_variable has_news;
  Transfers ended;
};

class HttpPool::Line {
 public:
  Line() = default;
  Line(const Line&) = delete;
  Line& operator=(const Line&) = delete;
  ~Line() {
    if (thread_.joinable()) {
      post(nullptr, begun_);
      thread_.join();
    }
    while (!running_.empty()) std::ignore = stop(running_.begin()->first);
    for (CURL* handle : idle_handles_) curl_easy_cleanup(handle);
    curl_multi_cleanup(multi_);
    curl_share_cleanup(tls_sessions_);
    close(events_);
    close(bell_);
  }

  // False if the process is out of descriptors or threads.
  [[nodiscard]] bool start() {
    epoll_event ringing{.events = EPOLLIN, .data = {.fd = bell_}};
    if (multi_ == nullptr || epoll_ctl(events_, EPOLL_CTL_ADD, bell_, &ringing) != 0) return false;
    curl_multi_setopt(multi_, CURLMOPT_SOCKETFUNCTION, watch_socket);
    curl_multi_setopt(multi_, CURLMOPT_SOCKETDATA, this);
    curl_multi_setopt(multi_, CURLMOPT_TIMERFUNCTION, set_timer);
    curl_multi_setopt(multi_, CURLMOPT_TIMERDATA, this);
    curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS,
                      long{bytes_in_flight_per_thread / least_weight_bytes});
    curl_share_setopt(tls_sessions_, CURLSHOPT_SHARE, CURL_LOCK_DATA_SSL_SESSION);
    on_lasting_thread([this] {  // Or it would inherit a task's low priority.
      try {
        thread_ = std::thread([this] { serve(); });
      } catch (const std::system_error&) {
        thread_ = {};
      }
    });
    return thread_.joinable();
  }

  void begin(const std::shared_ptr<Transfer>& transfer) {
    load_bytes_ += weight_of(*transfer);
    post(transfer, begun_);
  }
  void call_off(const std::shared_ptr<Transfer>& transfer) { post(transfer, called_off_); }

  // Of the transfers that run or wait.
  [[nodiscard]] uint64_t load_bytes() const { return load_bytes_; }

 private:
  struct Running {
    std::shared_ptr<Transfer> transfer;
    CurlExchange exchange;
    curl_socket_t socket = CURL_SOCKET_BAD;
  };

  // A null transfer ends the thread.
  void post(const std::shared_ptr<Transfer>& transfer, Transfers& to) {
    std::unique_lock lock(mutex_);
    const bool has_rung = !begun_.empty() || !called_off_.empty();
    to.push_back(transfer);
    lock.unlock();
    if (!has_rung) eventfd_write(bell_, 1);
  }

  static Running* running_on(CURL* handle) {
    Running* running = nullptr;
    curl_easy_getinfo(handle, CURLINFO_PRIVATE, &running);
    return running;
  }

  static int watch_socket(CURL* handle, curl_socket_t socket, int what, Line* line,
                          void* /*of_socket*/) {
    if (Running* running = running_on(handle))
      running->socket = what == CURL_POLL_REMOVE ? CURL_SOCKET_BAD : socket;
    epoll_event event{.events = ((what & CURL_POLL_IN) != 0 ? EPOLLIN : 0U) |
                                ((what & CURL_POLL_OUT) != 0 ? EPOLLOUT : 0U),
                      .data = {.fd = socket}};
    if (what == CURL_POLL_REMOVE) {
      epoll_ctl(line->events_, EPOLL_CTL_DEL, socket, nullptr);
    } else if (epoll_ctl(line->events_, EPOLL_CTL_ADD, socket, &event) != 0) {
      epoll_ctl(line->events_, EPOLL_CTL_MOD, socket, &event);
    }
    return 0;
  }

  static int set_timer(CURLM* /*multi*/, long milliseconds, Line* line) {
    line->timer_ = milliseconds < 0 ? Clock::time_point::max()
                                    : Clock::now() + std::chrono::milliseconds(milliseconds);
    return 0;
  }

  // While transfers run, libcurl is also called each second unasked, so no lost timer stalls them.
  [[nodiscard]] int milliseconds_to_wait() const {
    if (running_.empty()) return -1;
    const auto now = Clock::now();
    const auto due = std::clamp(timer_, now, now + std::chrono::seconds(1));
    return static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(due - now).count());
  }

  void serve() {
    std::array<epoll_event, 256> events{};
    for (int unused = 0;;) {
      const int count = epoll_wait(events_, events.data(), events.size(), milliseconds_to_wait());
      for (int i = 0; i < count; ++i) {
        const uint32_t what = events[i].events;
        if (const int socket = events[i].data.fd; socket != bell_) {
          curl_multi_socket_action(multi_, socket,
                                   ((what & ~EPOLLOUT) != 0 ? CURL_CSELECT_IN : 0) |
                                       ((what & EPOLLOUT) != 0 ? CURL_CSELECT_OUT : 0),
                                   &unused);
        } else if (!take_post()) {
          return;
        }
      }
      if (count == 0 || Clock::now() >= timer_) {
        timer_ = Clock::time_point::max();
        curl_multi_socket_action(multi_, CURL_SOCKET_TIMEOUT, 0, &unused);
      }
      while (const CURLMsg* message = curl_multi_info_read(multi_, &unused))
        on_end(*running_on(message->easy_handle), message->data.result);
      start_what_fits();
    }
  }

  // False if the thread is to end.
  bool take_post() {
    eventfd_t rings = 0;
    eventfd_read(bell_, &rings);
    std::unique_lock lock(mutex_);
    const Transfers begun = std::exchange(begun_, {});
    const Transfers called_off = std::exchange(called_off_, {});
    lock.unlock();
    if (std::ranges::count(begun, nullptr) > 0) return false;
    waiting_.insert(waiting_.end(), begun.begin(), begun.end());
    for (const auto& transfer : called_off) {
      if (running_.contains(transfer.get())) {
        std::ignore = stop(transfer.get());
      } else if (std::erase(waiting_, transfer) > 0) {
        load_bytes_ -= weight_of(*transfer);
      }
    }
    return true;
  }

  void start_what_fits() {
    for (; !waiting_.empty(); waiting_.pop_front()) {
      const std::shared_ptr<Transfer>& next = waiting_.front();
      if (running_bytes_ + weight_of(*next) > bytes_in_flight_per_thread) return;
      running_bytes_ += weight_of(*next);
      if (idle_handles_.empty()) idle_handles_.push_back(curl_easy_init());
      CURL* const handle = idle_handles_.back();
      idle_handles_.pop_back();
      CHECK(handle != nullptr, "libcurl did not start");
      Running& running =
          running_
              .try_emplace(next.get(),
                           Running{next, {handle, next->request, sockets_, &next->pulse}})
              .first->second;
      running.exchange.own_socket = &running.socket;
      running.exchange.set_up();
      curl_easy_setopt(handle, CURLOPT_PRIVATE, &running);
      curl_easy_setopt(handle, CURLOPT_SHARE, tls_sessions_);
      curl_easy_setopt(handle, CURLOPT_FRESH_CONNECT, long{next->needs_new_connection});
      curl_easy_setopt(handle, CURLOPT_DNS_SHUFFLE_ADDRESSES, 1L);
      curl_easy_setopt(handle, CURLOPT_DNS_CACHE_TIMEOUT, look_up_again_after_seconds);
      // Otherwise this thread would wait for the lookup of a transfer that is given up.
      curl_easy_setopt(handle, CURLOPT_QUICK_EXIT, 1L);
      next->began = Clock::now();
      curl_multi_add_handle(multi_, handle);
    }
  }

  void on_end(Running& running, CURLcode code) {
    if (running.exchange.tries_again_after(code)) {
      curl_multi_remove_handle(multi_, running.exchange.handle);
      curl_multi_add_handle(multi_, running.exchange.handle);
      return;
    }
    const std::shared_ptr<Transfer> transfer = running.transfer;
    transfer->outcome = stop(transfer.get(), code);
    const auto inbox = std::exchange(transfer->inbox, nullptr);
    std::unique_lock lock(inbox->mutex);
    inbox->ended.push_back(transfer);
    lock.unlock();
    inbox->has_news.notify_one();
  }

  Result<HttpResponse> stop(const Transfer* transfer, CURLcode code = CURLE_ABORTED_BY_CALLBACK) {
    const auto entry = running_.extract(transfer);
    CurlExchange& exchange = entry.mapped().exchange;
    curl_multi_remove_handle(multi_, exchange.handle);
    idle_handles_.push_back(exchange.handle);
    running_bytes_ -= weight_of(*transfer);
    load_bytes_ -= weight_of(*transfer);
    return exchange.end(code);
  }

  std::atomic<uint64_t> load_bytes_ = 0;
  std::mutex mutex_;  // For the next two. All below is the thread's own.
  Transfers begun_;
  Transfers called_off_;

  const int events_ = epoll_create1(EPOLL_CLOEXEC);
  const int bell_ = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  CURLM* const multi_ = curl_multi_init();
  CURLSH* const tls_sessions_ = curl_share_init();
  CurlSockets sockets_;
  Clock::time_point timer_ = Clock::time_point::max();
  std::deque<std::shared_ptr<Transfer>> waiting_;
  std::unordered_map<const Transfer*, Running> running_;
  uint64_t running_bytes_ = 0;
  std::vector<CURL*> idle_handles_;
  std::thread thread_;
};

HttpPool::HttpPool() = default;
HttpPool::~HttpPool() = default;

// The first with room, so that a light load keeps few connections warm. Null if none can start.
HttpPool::Line* HttpPool::choose_line() {
  static const size_t most_lines = most_threads_of_a_pool();
  const std::lock_guard lock(mutex_);
  for (const auto& line : lines_) {
    if (line->load_bytes() < bytes_that_fill_a_thread) return line.get();
  }
  if (lines_.size() < most_lines) {
    start_libcurl();
    if (auto line = std::make_unique<Line>(); line->start())
      return lines_.emplace_back(std::move(line)).get();
  }
  const auto least = std::ranges::min_element(lines_, {}, &Line::load_bytes);
  return least == lines_.end() ? nullptr : least->get();
}

HttpPool::Group::Group(HttpPool& pool) : pool_(pool), inbox_(std::make_shared<Inbox>()) {}

HttpPool::Group::~Group() {
  for (const auto& transfer : open_) transfer->line->call_off(transfer);
}

void HttpPool::Group::begin(const std::shared_ptr<Transfer>& transfer) {
  transfer->line = pool_.choose_line();
  if (transfer->line == nullptr) {
    transfer->outcome = no_answer(transfer->request, "this process is out of threads or files");
    const std::lock_guard lock(inbox_->mutex);
    return inbox_->ended.push_back(transfer);
  }
  transfer->inbox = inbox_;
  open_.insert(transfer);
  transfer->line->begin(transfer);
}

void HttpPool::Group::call_off(const std::shared_ptr<Transfer>& transfer) {
  if (open_.erase(transfer) > 0) transfer->line->call_off(transfer);
}

HttpPool::Transfers HttpPool::Group::wait_until(Clock::time_point time) {
  std::unique_lock lock(inbox_->mutex);
  inbox_->has_news.wait_until(lock, time, [&] { return !inbox_->ended.empty(); });
  for (const auto& transfer : inbox_->ended) open_.erase(transfer);
  return std::exchange(inbox_->ended, {});
}

}  // namespace patchcensus
