#include "api/part_stream.h"

#include <spdlog/spdlog.h>

#include <mutex>
#include <numeric>

namespace patchcensus {
namespace {

// These count the part that is being sent, too.
constexpr size_t least_parts_in_memory = 2;
constexpr uint64_t enough_bytes_in_memory = uint64_t{96} << 20;

// The end of the parts that may be in memory while `first` is the oldest of them.
size_t window_end(const PartStream& stream, size_t first) {
  const std::vector<uint64_t>& memory_bytes = stream.memory_bytes;
  size_t end = first;
  uint64_t bytes = 0;
  while (end < std::min(memory_bytes.size(), first + stream.most_parts_in_memory)) {
    bytes += memory_bytes[end];
    if (end >= first + least_parts_in_memory && bytes > enough_bytes_in_memory) break;
    ++end;
  }
  return end;
}

uint64_t peak_bytes(const PartStream& stream) {
  uint64_t peak = 0;
  for (size_t first = 0; first < stream.memory_bytes.size(); ++first) {
    const uint64_t* parts = stream.memory_bytes.data();
    peak = std::max(peak, std::reduce(parts + first, parts + window_end(stream, first)));
  }
  return peak;
}

class Sender : public std::enable_shared_from_this<Sender> {
 public:
  Sender(const Call& call, PartStream stream)
      : call_(call),
        stream_(std::move(stream)),
        only_checking_(call.target.query.contains("check")) {}

  // Called whenever a part is ready or a chunk has gone.
  void advance() {
    const std::lock_guard lock(mutex_);
    while (!busy_ && ready_.contains(sent_)) send(std::move(ready_.extract(sent_).mapped()));
    if (!busy_ && sent_ == stream_.memory_bytes.size()) end();
    while (!over_ && asked_ < window_end(stream_, sent_)) {
      const auto work = [self = shared_from_this(), index = asked_] { self->load(index); };
      // Without its first part the answer has not begun, and can still be refused.
      asked_++ == 0 ? call_.run_bulk(work) : call_.services.bulk.post(call_.caller.user, work);
    }
  }

 private:
  void load(size_t index) {
    if (call_.exchange->is_closed()) return;
    auto bytes = stream_.load(index);
    {
      const std::lock_guard lock(mutex_);
      ready_.emplace(index, std::move(bytes));
    }
    advance();
  }

  void send(Result<std::string> bytes) {
    if (!bytes) return break_off(bytes.error());
    if (only_checking_) {
      ++sent_;
      return;
    }
    if (stream_.closing && sent_ + 1 == stream_.memory_bytes.size()) *bytes += stream_.closing();
    busy_ = true;
    const auto then = [self = shared_from_this()] { self->on_sent(); };
    if (std::exchange(begun_, true)) return call_.exchange->send_chunk(std::move(*bytes), then);
    Response opening = stream_.opening;
    opening.body = std::move(bytes->insert(0, opening.body));
    call_.exchange->begin_stream(std::move(opening), then);
  }

  void on_sent() {
    {
      const std::lock_guard lock(mutex_);
      busy_ = false;
      ++sent_;
    }
    advance();
  }

  void end() {
    busy_ = over_ = true;
    if (begun_) return call_.exchange->end_stream();
    call_.exchange->respond(only_checking_ ? Response{204} : stream_.opening);
  }

  void break_off(const Error& error) {
    busy_ = over_ = true;
    spdlog::warn("The answer to GET {} is not sent: {}", call_.target.path, error.message);
    if (!begun_) stream_.refuse ? stream_.refuse(error) : call_.refuse(error);
  }

  const Call call_;
  const PartStream stream_;
  const bool only_checking_;

  std::mutex mutex_;
  std::map<size_t, Result<std::string>> ready_;
  size_t asked_ = 0;
  size_t sent_ = 0;  // How many parts the client has taken.
  bool begun_ = false;
  bool busy_ = false;  // Nothing may be sent: a chunk is on its way, or the stream is over.
  bool over_ = false;
};

}  // namespace

void stream_parts(const Call& call, PartStream stream) {
  const auto reserved = call.reserve(peak_bytes(stream));
  if (!reserved) return call.refuse(reserved.error());
  std::make_shared<Sender>(call, std::move(stream))->advance();
}

}  // namespace patchcensus
