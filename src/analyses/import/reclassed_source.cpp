#include "analyses/import/reclassed_source.h"

#include "packed/packed_map.h"

namespace patchcensus {
namespace {

class ReclassedSource final : public CellSource {
 public:
  ReclassedSource(std::shared_ptr<const CellSource> source, const Reclass& reclass, MapInfo info,
                  bool is_applied)
      : source_(std::move(source)),
        reclass_(is_applied ? Reclass() : reclass),
        info_(std::move(info)) {}

  [[nodiscard]] const MapInfo& info() const override { return info_; }
  [[nodiscard]] Shape chunk_shape() const override { return source_->chunk_shape(); }
  [[nodiscard]] bool is_gap(const Rect& rect) const override { return source_->is_gap(rect); }
  [[nodiscard]] Result<> check_unchanged() const override { return source_->check_unchanged(); }
  [[nodiscard]] std::vector<std::string> late_warnings() const override {
    return source_->late_warnings();
  }
  [[nodiscard]] std::vector<Code> classes_met() const override { return source_->classes_met(); }
  // A folder that is imported again keeps the record from before its own rules.
  [[nodiscard]] SourceValues values_met() const override {
    if (source_->imported() == nullptr) return source_->values_met();
    const MapInfo& folder = source_->info();
    if (!folder.recoding.rules.empty()) return folder.recoding.source;
    return {{folder.sampled_classes.begin(), folder.sampled_classes.end()}};
  }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    TRY(source_->read(rect, cells));
    for (Code& code : cells.palette) code = reclassed(reclass_, code);
    return {};
  }

  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    const auto code = source_->uniform_code(rect);
    return code ? std::optional(reclassed(reclass_, *code)) : std::nullopt;
  }

 private:
  std::shared_ptr<const CellSource> source_;
  Reclass reclass_;
  MapInfo info_;
};

// A folder may be imported again with another reclass. This leads from the codes before both.
Reclass after(Reclass first, const Reclass& second, std::span<const Code> classes) {
  for (auto& [from, to] : first.singles) to = reclassed(second, to);
  for (Reclass::Range& range : first.ranges) range.to = reclassed(second, range.to);
  if (first.others) first.others = reclassed(second, *first.others);
  for (const Code code : classes) {
    const Code to = reclassed(second, code);
    if (to != code && !first.target_of(code)) first.singles[code] = to;
  }
  return first;
}

}  // namespace

std::shared_ptr<const CellSource> with_reclass_applied(
    const std::shared_ptr<const CellSource>& source, const Reclass& reclass) {
  return std::make_shared<ReclassedSource>(source, reclass, source->info(),
                                           was_read_with(reclass, *source));
}

std::shared_ptr<const CellSource> reclassed_source(std::shared_ptr<const CellSource> source,
                                                   const Reclass& reclass, Legend legend,
                                                   bool is_applied) {
  MapInfo info = source->info();
  info.legend = std::move(legend);
  const auto earlier = parse_reclass(info.recoding.rules);
  const PackedMap* const folder = source->imported();
  info.recoding.rules = to_string(earlier && !earlier->empty() && folder != nullptr
                                      ? after(*earlier, reclass, folder->manifest().classes)
                                      : reclass);
  const std::set<Code> made = reclass.merged_into();
  for (const auto& [code, to] : reclass.of_legend) {
    if (reclassed(reclass, code) == no_data && !made.contains(code))
      info.recoding.left_out.push_back(code);
  }
  return std::make_shared<ReclassedSource>(std::move(source), reclass, std::move(info), is_applied);
}

}  // namespace patchcensus
