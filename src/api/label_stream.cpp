#include "api/label_stream.h"

#include <spdlog/spdlog.h>

#include "paint/stored.h"

namespace patchcensus {
namespace {

// A download remembers where each tile lies, and holds one fragment at a time: as stored, and
// decoded.
uint64_t memory_to_send(const LabelIndex& index) {
  constexpr uint64_t bytes_per_tile = 64;
  uint64_t largest_bytes = 0;
  for (const FragmentName& fragment : index.fragments) {
    largest_bytes = std::max(largest_bytes, fragment.data_bytes);
  }
  return bytes_per_tile * index.layout.tile_count() + 2 * largest_bytes;
}

// One step at a time runs, so it needs no lock.
class LabelStream : public std::enable_shared_from_this<LabelStream> {
 public:
  LabelStream(Call call, StoredLabels stored, LabelIndex index)
      : call_(std::move(call)),
        stored_(std::move(stored)),
        index_(std::move(index)),
        assembly_(index_.layout, index_.geo_tags) {}

  void begin() {
    const uint64_t data_bytes = index_.data_bytes();
    const std::string file_bytes = std::to_string(assembly_.file_bytes(data_bytes));
    call_.exchange->begin_stream({200,
                                  {{"Content-Type", "image/tiff"}, {"File-Bytes", file_bytes}},
                                  TiffAssembly::opening(data_bytes)},
                                 then_send_more());
  }

  [[nodiscard]] Result<> check() const {
    for (const FragmentName& name : index_.fragments) TRY(stored_.fragment(name, index_.layout));
    return {};
  }

 private:
  std::function<void()> then_send_more() {
    return [self = shared_from_this()] { self->call_.run_bulk([self] { self->send_more(); }); };
  }

  void send_more() {
    while (sent_ < index_.fragments.size()) {
      auto fragment = stored_.fragment(index_.fragments[sent_++], index_.layout);
      if (!fragment) {
        return spdlog::warn("The labelled map of job {} is not sent: {}", call_.parts.front(),
                            fragment.error().message);
      }
      assembly_.add(*fragment);
      if (fragment->data.empty()) continue;
      return call_.exchange->send_chunk(std::move(fragment->data), then_send_more());
    }
    call_.exchange->send_chunk(assembly_.closing(),
                               [self = shared_from_this()] { self->call_.exchange->end_stream(); });
  }

  const Call call_;
  const StoredLabels stored_;
  const LabelIndex index_;
  TiffAssembly assembly_;
  size_t sent_ = 0;
};

}  // namespace

void stream_labels(const Call& call, const std::string& folder,
                   const std::function<void(const Error&)>& refuse) {
  StoredLabels stored(call.context().store, folder);
  auto index = stored.index();
  if (!index) return refuse(index.error());
  const auto reserved = call.reserve(memory_to_send(*index));
  if (!reserved) return call.refuse(reserved.error());
  const auto stream = std::make_shared<LabelStream>(call, std::move(stored), std::move(*index));
  call.run_bulk([call, stream, refuse] {
    if (!call.target.query.contains("check")) return stream->begin();
    const auto checked = stream->check();
    checked ? call.exchange->respond({204}) : refuse(checked.error());
  });
}

}  // namespace patchcensus
