#include "paint/stored.h"

#include "merge/summary_bytes.h"
#include "paint/layout.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag summaries_tag = "PClas002";
constexpr FormatTag rim_tag = "PClar001";

std::string name_of(const Rect& rect, std::string_view extension) {
  return fmt::format("{}-{}-{}-{}.{}", rect.col, rect.row, rect.cols, rect.rows, extension);
}

// A summary follows from its rectangle, so the list of parts decides the object's bytes. The region
// alone does not, because a pass that starts again may cut it in another way.
std::string name_of_summaries(const Rect& region, const std::vector<Rect>& parts) {
  Writer out;
  for (const Rect& part : parts) write(out, part);
  return name_of(region, fmt::format("{:016x}.summaries", checksum(out.take())));
}

template <class Decode>
auto load(Store& store, const std::string& key, FormatTag tag, Decode decode)
    -> Result<decltype(decode(std::declval<Reader&>()))> {
  TRY_ASSIGN(const std::string bytes, get_promised(store, key, submit_again));
  const auto body = unseal(tag, bytes);
  if (!body) return damaged_object(key, body.error().message, submit_again);
  Reader in(*body);
  auto value = decode(in);
  if (in.finished()) return value;
  return damaged_object(key, "is not a well-formed part of this labelled map", submit_again);
}

}  // namespace

Result<> StoredLabels::put_summaries(const Rect& rect, const std::vector<Summary>& parts) const {
  Writer out;
  out.text(folder_);
  std::vector<Rect> rects;
  for (const Summary& part : parts) {
    write(out, part);
    rects.push_back(part.rect);
  }
  return store_.put(folder_ + name_of_summaries(rect, rects), seal(summaries_tag, out.take()));
}

Result<std::vector<Summary>> StoredLabels::summaries(const Rect& rect,
                                                     const std::vector<Rect>& parts,
                                                     const Frame& frame) const {
  const std::string key = folder_ + name_of_summaries(rect, parts);
  return load(store_, key, summaries_tag, [&](Reader& in) {
    in.require(in.text() == folder_);
    std::vector<Summary> found;
    for (const Rect& part : parts) {
      in.require(found.emplace_back(read_summary(in, frame)).rect == part);
    }
    return found;
  });
}

Result<> StoredLabels::put_rim(const Rect& rect, const RimLabels& labels) const {
  const std::string key = folder_ + name_of(rect, "rim");
  Writer out;
  out.text(key);
  out.number(labels.size());
  for (const double label : labels) out.fixed(label);
  return store_.put(key, seal(rim_tag, out.take()));
}

Result<RimLabels> StoredLabels::rim(const Rect& rect) const {
  const std::string key = folder_ + name_of(rect, "rim");
  return load(store_, key, rim_tag, [&](Reader& in) {
    in.require(in.text() == key);
    RimLabels labels(in.count());
    for (double& label : labels) {
      label = in.fixed<double>();
      in.require(label > no_label);
    }
    return labels;
  });
}

}  // namespace patchcensus
