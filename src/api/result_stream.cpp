#include "api/result_stream.h"

#include "api/content_coding.h"
#include "api/part_stream.h"
#include "control/result_pages.h"

namespace patchcensus {
namespace {

// A part is fetched once for each page that it has entries on, so small pages would multiply reads.
constexpr uint64_t page_bytes = 16 << 20;
constexpr size_t parts_at_once = 16;
constexpr uint64_t index_bytes_per_region = 32;

// A shorter result takes under 10 ms at a gigabit a second, which leaves little to gain.
constexpr uint64_t least_bytes_compressed = 1 << 20;

}  // namespace

void stream_result(const Call& call, ResultFile result, const std::string& folder,
                   const std::function<void(const Error&)>& refuse) {
  const auto reserved = call.reserve(index_bytes_per_region * result.entries.count() +
                                     result.entries.inline_bytes.size());
  if (!reserved) return call.refuse(reserved.error());
  const auto pages = std::make_shared<const ResultPages>(std::move(result), folder, page_bytes);
  const std::string size = std::to_string(pages->total_bytes());
  Response opening{200, {{"Content-Type", "application/json"}, {"File-Bytes", size}}};
  const bool is_check = call.target.query.contains("check");
  const Coding coding = is_check || pages->total_bytes() < least_bytes_compressed
                            ? Coding::identity
                            : choose_coding(call.exchange->head().accept_encoding);
  // A short one is read here, so that it waits neither in a second queue nor behind downloads.
  if (pages->size() == 1 && coding == Coding::identity && !is_check) {
    if (const auto room = call.reserve(pages->total_bytes()); !room)
      return call.refuse(room.error());
    auto page = pages->read_page(call.context().store, 0, parts_at_once);
    if (!page) return refuse(page.error());
    opening.body = std::move(*page);
    return call.exchange->respond(std::move(opening));
  }
  const auto encoder = std::make_shared<ContentEncoder>(coding, pages->size());
  if (coding != Coding::identity) opening.headers["Content-Encoding"] = name_of(coding);
  opening.body = encoder->opening();
  const auto load = [pages, encoder, &store = call.context().store](size_t page) {
    return pages->read_page(store, page, parts_at_once).map([&](std::string text) {
      return encoder->encode(page, std::move(text));
    });
  };
  stream_parts(
      call, {.opening = opening,
             .memory_bytes = std::vector(pages->size(), std::min(pages->total_bytes(), page_bytes)),
             .load = load,
             .refuse = refuse,
             .most_parts_in_memory = 2,
             .closing = [encoder] { return encoder->closing(); }});
}

}  // namespace patchcensus
