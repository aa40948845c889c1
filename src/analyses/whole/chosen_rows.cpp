#include "analyses/whole/chosen_rows.h"

#include "analyses/tile_pass.h"
#include "base/shortcuts.h"
#include "census/edit_options.h"

namespace patchcensus {
namespace {

constexpr size_t most_waiting_rows = 1 << 16;
constexpr size_t most_kept_bytes = 256 << 20;
constexpr size_t bytes_per_row = 250;
constexpr const char* held_suffix = " held";

auto fields_of(auto& patch) {
  return std::tie(patch.first, patch.area_cells, patch.perimeter_faces, patch.upright_faces,
                  patch.code, patch.cores, patch.core_size, patch.ground_area, patch.ground_length);
}

bool has_a_row_for_each_point(const Inputs& inputs, const std::string& output) {
  return inputs.points && output == patches_output;
}

TableForm form_of(const Inputs& inputs, const std::string& output) {
  const MapInfo& map = inputs.map->info();
  TableForm form =
      output == patches_output ? inputs.job.table_form(map) : inputs.job.polygons_form(map);
  if (wants_whole_areas(inputs.job)) form.measured.emplace_back("whole_area_ha");
  return form;
}

std::pair<Uint128, Place> rank_of(const Patch& patch) {
  return {~patch.size(), patch.first};
}

}  // namespace

// Only a column of reals can be empty, as it is for a point that lies in no patch.
TableSchema schema_of_table(const Inputs& inputs, const std::string& output) {
  TableSchema schema = patch_schema(form_of(inputs, output));
  if (!has_a_row_for_each_point(inputs, output)) return schema;
  for (TableColumn& column : schema) column = {column.name, ColumnType::real};
  schema.push_back({"name", ColumnType::text});
  return schema;
}

void write_patch(Writer& out, const Patch& patch) {
  std::apply([&](const auto&... field) { (out.fixed(field), ...); }, fields_of(patch));
}

Patch read_patch(Reader& in) {
  Patch patch;
  std::apply([&]<class... Field>(Field&... field) { ((field = in.fixed<Field>()), ...); },
             fields_of(patch));
  return patch;
}

bool ChosenRows::are_needed(const Job& job) {
  return job.request.contains("at") || job.request.contains("largest") || wants_whole_areas(job);
}

ChosenRows::ChosenRows(const Inputs& inputs, std::string output, Outputs& outputs)
    : inputs_(inputs),
      output_(std::move(output)),
      outputs_(outputs),
      largest_(inputs.job.request.value("largest", size_t{0})),
      measured_columns_(inputs.job.measures.table_columns().size()),
      has_whole_areas_(wants_whole_areas(inputs.job)),
      at_points_(inputs.patch_of_point.begin(), inputs.patch_of_point.end()),
      table_(form_of(inputs, output_), [this](const TableBatch& batch) {
        return has_a_row_for_each_point(inputs_, output_) ? write_points(batch)
                                                          : outputs_.write(output_, batch);
      }) {}

bool ChosenRows::may_stay(const std::string& region, const Patch& patch) {
  if (inputs_.points) return at_points_.contains(patch.first);
  if (largest_ == 0) return true;
  const Ranking& rivals = kept_[region][patch.code];
  return rivals.size() < largest_ || rank_of(patch) < rivals.rbegin()->first;
}

Result<> ChosenRows::add(const std::string& region, const PatchList& patches,
                         std::span<const std::string> outlines) {
  for (size_t i = 0; i < patches.size(); ++i) {
    if (!may_stay(region, patches[i])) continue;
    const auto values = patches.row(i).first(measured_columns_);
    waiting_.push_back({region,
                        patches[i],
                        {values.begin(), values.end()},
                        i < outlines.size() ? outlines[i] : ""});
    if (waiting_.size() >= most_waiting_rows) note_taken(Shortcut::early_whole_areas);
    if (!has_whole_areas_ || waiting_.size() >= most_waiting_rows) TRY(settle_waiting());
  }
  return {};
}

void ChosenRows::note_open(std::span<const Patch> patches) {
  if (has_whole_areas_) std::ranges::transform(patches, std::back_inserter(open_), &Patch::first);
}

// Pack by pack, since the tree holds only a few at a time.
Result<> ChosenRows::find_whole_areas(std::vector<Place> places) {
  std::erase_if(places, [&](Place place) { return whole_areas_ha_.contains(place); });
  if (places.empty()) return {};
  std::ranges::stable_sort(places, {}, [](Place cell) {
    return place_of(col_of(cell) / pack_side, row_of(cell) / pack_side);
  });
  return inputs_.with_whole_patches([&](const PatchAt& patch_at) -> Result<> {
    for (const Place place : places) {
      TRY_ASSIGN(const Patch whole, patch_at(place));
      whole_areas_ha_[place] = area_ha(inputs_.map->info().cell, whole);
    }
    return {};
  });
}

Result<> ChosenRows::settle_waiting() {
  const CellSize& cell = inputs_.map->info().cell;
  if (has_whole_areas_ && inputs_.regions) {
    std::vector<Place> places;
    for (const Row& row : waiting_) places.push_back(row.patch.first);
    TRY(find_whole_areas(places));
    for (Row& row : waiting_) row.values.push_back(whole_areas_ha_[row.patch.first]);
    for (const Place place : places) whole_areas_ha_.erase(place);
  }
  for (Row& row : waiting_) {
    if (has_whole_areas_ && !inputs_.regions) row.values.push_back(area_ha(cell, row.patch));
    TRY(largest_ > 0 || inputs_.points ? keep(std::move(row)) : write(row));
  }
  waiting_.clear();
  return {};
}

Result<> ChosenRows::keep(Row&& row) {
  Ranking& ranking = kept_[row.region][row.patch.code];
  const auto rank = rank_of(row.patch);
  const size_t bytes = bytes_per_row + row.outline.size();
  kept_bytes_ += ranking.try_emplace(rank, std::move(row)).second ? bytes : 0;
  if (largest_ > 0 && ranking.size() > largest_) {
    kept_bytes_ -=
        bytes_per_row + ranking.extract(std::prev(ranking.end())).mapped().outline.size();
  }
  if (kept_bytes_ <= most_kept_bytes) return {};
  return fail(Problem::bad_input,
              "The chosen patches take more than {} MiB, or about a million rows; choose fewer.",
              most_kept_bytes >> 20);
}

Result<> ChosenRows::write(const Row& row) {
  const PatchList one(std::span(&row.patch, 1), row.values);
  return output_ == patches_output ? table_.add(one, row.region)
                                   : table_.add(one, {&row.outline, 1}, row.region);
}

Result<> ChosenRows::write_points(const TableBatch& batch) {
  TableBatch named(schema_of_table(inputs_, output_));
  named.rows = batch.rows;
  for (size_t row = 0; row < batch.rows; ++row, ++points_written_) {
    const bool is_listed = std::get<IntegerValues>(batch.columns[0])[row] != no_data;
    for (size_t column = 0; column < batch.columns.size(); ++column) {
      const auto* whole = std::get_if<IntegerValues>(&batch.columns[column]);
      const double value = whole != nullptr ? static_cast<double>((*whole)[row])
                                            : std::get<RealValues>(batch.columns[column])[row];
      std::get<RealValues>(named.columns[column]).push_back(is_listed ? value : undefined);
    }
    append_text(inputs_.points->names[points_written_], 1, named.columns.back());
  }
  return outputs_.write(output_, named);
}

Result<> ChosenRows::take_over(OutputParts& parts) {
  auto held = parts.extract(output_ + held_suffix);
  if (!held) return {};
  const size_t width = form_of(inputs_, output_).measured.size();
  for (const OutputPart& part : held.mapped()) {
    Reader in(part.index);
    for (size_t left = in.count(); left > 0 && in.ok(); --left) {
      const Place place = in.number();
      whole_areas_ha_[place] = in.fixed<double>();
    }
    while (!in.at_end()) {
      Row row{std::string(in.text()), read_patch(in), std::vector<double>(width),
              std::string(in.text())};
      for (double& value : row.values) value = in.fixed<double>();
      TRY(keep(std::move(row)));
    }
    if (!in.ok()) return malformed_answer();
  }
  return {};
}

Result<> ChosenRows::finish(OutputParts& parts) {
  Writer out;
  TRY(find_whole_areas(open_));
  out.number(open_.size());
  for (const Place place : open_) {
    out.number(place);
    out.fixed(whole_areas_ha_[place]);
  }
  TRY(settle_waiting());
  for (const auto& [region, classes] : kept_) {
    for (const auto& [code, ranking] : classes) {
      for (const auto& [rank, row] : ranking) {
        out.text(region);
        write_patch(out, row.patch);
        out.text(row.outline);
        for (const double value : row.values) out.fixed(value);
      }
    }
  }
  parts[output_ + held_suffix] = {{.index = out.take()}};
  return table_.flush();
}

Result<> ChosenRows::write_all() {
  std::unordered_map<Place, const Row*> by_first;
  for (const auto& [region, classes] : kept_) {
    for (const auto& [code, ranking] : classes) {
      for (const auto& [rank, row] : ranking) {
        by_first[row.patch.first] = &row;
        if (!has_a_row_for_each_point(inputs_, output_)) TRY(write(row));
      }
    }
  }
  if (has_a_row_for_each_point(inputs_, output_)) {
    const Row none{
        "", {.code = no_data}, std::vector<double>(form_of(inputs_, output_).measured.size())};
    for (const Place first : inputs_.patch_of_point) {
      TRY(write(*by_first.try_emplace(first, &none).first->second));
    }
  }
  return table_.flush();
}

}  // namespace patchcensus
