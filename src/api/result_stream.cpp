#include "api/result_stream.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "control/result_pages.h"

namespace patchcensus {
namespace {

// A part is fetched once for each page that it has entries on, so small pages would multiply reads.
constexpr uint64_t page_bytes = 16 << 20;
constexpr size_t parts_at_once = 8;
constexpr uint64_t index_bytes_per_region = 32;

class ResultStream : public std::enable_shared_from_this<ResultStream> {
 public:
  ResultStream(const Call& call, ResultPages pages, std::function<void(const Error&)> refuse)
      : call_(call),
        pages_(std::move(pages)),
        refuse_(std::move(refuse)),
        only_checking_(call.target.query.contains("check")) {}

  // Requires: no other page is being loaded.
  void load_page() {
    auto text = pages_.begin_page(page_);
    const std::lock_guard lock(mutex_);
    if (!text) return break_off(text.error());
    text_ = std::move(*text);
    parts_to_fetch_ = pages_.parts_of(page_);
    is_loading_ = true;
    advance();
  }

 private:
  // Called with the lock held, whenever a part has been read or a page has been sent.
  void advance() {
    if (is_over_ || !is_loading_) return;
    for (; fetching_ < parts_at_once && !parts_to_fetch_.empty(); parts_to_fetch_.pop_back()) {
      ++fetching_;
      run([self = shared_from_this(), part = parts_to_fetch_.back(), text = text_.data()] {
        self->fetch(part, text);
      });
    }
    if (fetching_ > 0 || is_sending_) return;
    is_loading_ = false;
    send_page();
    if (++page_ < pages_.size()) run([self = shared_from_this()] { self->load_page(); });
  }

  void fetch(size_t part, char* text) {
    const Result<> filled = pages_.fill(call_.context().store, page_, part, text);
    const std::lock_guard lock(mutex_);
    --fetching_;
    filled ? advance() : break_off(filled.error());
  }

  void send_page() {
    const bool is_last = page_ + 1 == pages_.size();
    if (only_checking_) {
      if (is_last) call_.exchange->respond({204});
      return;
    }
    Response response{200,
                      {{"Content-Type", "application/json"},
                       {"File-Bytes", std::to_string(pages_.total_bytes())}},
                      std::move(text_)};
    if (pages_.size() == 1) return call_.exchange->respond(std::move(response));
    is_sending_ = true;
    const auto then = [self = shared_from_this(), is_last] {
      is_last ? self->call_.exchange->end_stream() : self->on_sent();
    };
    if (page_ == 0) return call_.exchange->begin_stream(std::move(response), then);
    call_.exchange->send_chunk(std::move(response.body), then);
  }

  void on_sent() {
    const std::lock_guard lock(mutex_);
    is_sending_ = false;
    advance();
  }

  void break_off(const Error& error) {
    if (std::exchange(is_over_, true)) return;
    spdlog::warn("The result of job {} is not sent: {}", call_.parts.front(), error.message);
    if (page_ == 0 || only_checking_) refuse_(error);
  }

  // A short result must not wait behind long downloads.
  void run(std::function<void()> work) const {
    call_.run_on(pages_.size() == 1 ? call_.services.quick : call_.services.bulk, std::move(work));
  }

  const Call call_;
  const ResultPages pages_;
  const std::function<void(const Error&)> refuse_;
  const bool only_checking_;

  std::mutex mutex_;
  size_t page_ = 0;  // The one being loaded. It does not change while any part is being fetched.
  std::string text_;
  std::vector<size_t> parts_to_fetch_;
  size_t fetching_ = 0;
  bool is_loading_ = false;
  bool is_sending_ = false;
  bool is_over_ = false;
};

}  // namespace

void stream_result(const Call& call, ResultFile result, const std::string& folder,
                   const std::function<void(const Error&)>& refuse) {
  const uint64_t index_bytes =
      index_bytes_per_region * result.entries.count() + result.entries.inline_bytes.size();
  ResultPages pages(std::move(result), folder, page_bytes);
  const auto reserved = call.reserve(std::min(pages.total_bytes(), 2 * page_bytes) + index_bytes);
  if (!reserved) return call.refuse(reserved.error());
  std::make_shared<ResultStream>(call, std::move(pages), refuse)->load_page();
}

}  // namespace patchcensus
