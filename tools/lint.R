# Runs lintr on the files that tools/lint.py names.

# They are named one by one, because each version of lintr has other defaults.
linters <- list(
  lintr::assignment_linter(),
  lintr::commas_linter(),
  lintr::duplicate_argument_linter(),
  lintr::equals_na_linter(),
  lintr::infix_spaces_linter(),
  lintr::line_length_linter(120),
  lintr::semicolon_linter(),
  lintr::seq_linter(),
  lintr::spaces_inside_linter(),
  lintr::sprintf_linter(),
  lintr::T_and_F_symbol_linter(),
  lintr::trailing_whitespace_linter(),
  lintr::unreachable_code_linter(),
  lintr::vector_logic_linter()
)

found <- lapply(commandArgs(trailingOnly = TRUE), lintr::lint, linters = linters)
for (lints in found) {
  if (length(lints) > 0) print(lints)
}
quit(status = as.integer(any(lengths(found) > 0)))
