#include "api/table_stream.h"

#include <spdlog/spdlog.h>

#include <mutex>

namespace patchcensus {
namespace {

// A part holds up to a third of a million patches, which make 10 MB of text.
constexpr size_t most_parts_ahead = 6;
constexpr uint64_t enough_patches_ahead = 1'000'000;

class TableStream : public std::enable_shared_from_this<TableStream> {
 public:
  TableStream(const Call& call, std::vector<TablePart> parts, std::string header,
              std::shared_ptr<void> share)
      : call_(call),
        parts_(std::move(parts)),
        header_(std::move(header)),
        share_(std::move(share)),
        only_checking_(call.target.query.contains("check")) {}

  // Called whenever a part is ready or a chunk has gone.
  void advance() {
    const std::lock_guard lock(mutex_);
    while (!busy_ && ready_.contains(sent_)) send(std::move(ready_.extract(sent_++).mapped()));
    if (!busy_ && sent_ == parts_.size()) end();
    while (!over_ && wants_another_part()) {
      call_.services.run_bulk([self = shared_from_this(), index = asked_++] { self->load(index); });
    }
  }

 private:
  [[nodiscard]] bool wants_another_part() const {
    uint64_t patches_ahead = 0;
    for (size_t i = sent_; i < asked_; ++i) patches_ahead += parts_[i].patches;
    return asked_ < std::min(parts_.size(), sent_ + most_parts_ahead) &&
           patches_ahead < enough_patches_ahead;
  }

  void load(size_t index) {
    auto csv =
        read_table_part(call_.context().store, parts_[index]).map([&](const PatchPart& part) {
          return only_checking_ ? std::string() : to_csv(part);
        });
    {
      const std::lock_guard lock(mutex_);
      ready_.emplace(index, std::move(csv));
    }
    advance();
  }

  void send(Result<std::string> csv) {
    if (!csv) return break_off(csv.error());
    if (only_checking_) return;
    busy_ = true;
    const auto then = [self = shared_from_this()] { self->on_sent(); };
    if (std::exchange(begun_, true)) return call_.exchange->send_chunk(std::move(*csv), then);
    call_.exchange->begin_stream(opening(*csv), then);
  }

  void on_sent() {
    {
      const std::lock_guard lock(mutex_);
      busy_ = false;
    }
    advance();
  }

  [[nodiscard]] Response opening(const std::string& first_rows) const {
    uint64_t rows = 0;
    for (const TablePart& part : parts_) rows += part.patches;
    return {200,
            {{"Content-Type", "text/csv"}, {"Patch-Count", std::to_string(rows)}},
            header_ + first_rows};
  }

  void end() {
    busy_ = over_ = true;
    if (begun_) return call_.exchange->end_stream();
    call_.exchange->respond(only_checking_ ? Response{204} : opening(""));
  }

  void break_off(const Error& error) {
    busy_ = over_ = true;
    spdlog::warn("The patch table of job {} is not sent: {}", call_.parts.front(), error.message);
    if (!begun_) call_.refuse(error);
  }

  const Call call_;
  const std::vector<TablePart> parts_;
  const std::string header_;
  const std::shared_ptr<void> share_;
  const bool only_checking_;

  std::mutex mutex_;
  std::map<size_t, Result<std::string>> ready_;
  size_t asked_ = 0;
  size_t sent_ = 0;
  bool begun_ = false;
  bool busy_ = false;  // Nothing may be sent: a chunk is on its way, or it is over.
  bool over_ = false;
};

}  // namespace

void stream_table(const Call& call, std::vector<TablePart> parts, std::string header) {
  auto share = call.services.downloads.take(1);
  if (!share) {
    return call.refuse({Problem::unavailable,
                        "This node is sending as many patch tables as it can; try again shortly."});
  }
  std::make_shared<TableStream>(call, std::move(parts), std::move(header), std::move(share))
      ->advance();
}

}  // namespace patchcensus
