// The edits, barriers and mask that a command's options name.
#pragma once

#include "analyses/open_inputs.h"
#include "census/edit_options.h"
#include "cli/command.h"

namespace patchcensus {

// With their cells. No file may be made of any of `outputs`.
[[nodiscard]] Result<std::vector<OverlayChoice>> open_overlays(
    std::vector<OverlayChoice> overlays, const std::vector<std::string>& outputs = {});

// The same, with the rules of `job`, which may end in an earlier year.
[[nodiscard]] std::vector<OverlayChoice> for_years_of(const Job& job,
                                                      std::vector<OverlayChoice> overlays);

// Whether it could name what a cluster keeps, and names no file.
[[nodiscard]] bool is_a_clusters_name(const Json& value);

// On one machine. It reads each file once, for all the maps of a command.
class LocalChanges {
 public:
  // No file may be made of any of `outputs`.
  [[nodiscard]] static Result<LocalChanges> load(const Job& job,
                                                 const std::vector<std::string>& outputs);

  [[nodiscard]] Result<OpenChanges> on(const Job& job, const MapInfo& map, bool for_verify);

  [[nodiscard]] Result<> check_unchanged() const;

  [[nodiscard]] const GivenChanges& given() const { return given_; }

 private:
  GivenChanges given_;
  std::vector<OverlayChoice> overlays_;
  OpenChanges last_;
  std::string last_grid_;
  std::optional<std::string> first_crs_;
};

// --as, for a command that otherwise reads its file as regions.
void add_shape_use_option(CLI::App& command, std::string& use);

// For a cluster: takes the shapes that are no stored set's name out of the job's request, and gives
// them as members of its body, each with a comma after it.
[[nodiscard]] Result<std::string> take_shapes_to_send(Job& job,
                                                      const std::vector<std::string>& outputs);

}  // namespace patchcensus
