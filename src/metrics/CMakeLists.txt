add_layer(metrics merge Boost::headers hwy::hwy)

# Neither flag changes a result. They let roots and guarded divisions become vector code.
target_compile_options(metrics PRIVATE -fno-math-errno -fno-trapping-math)

# Each file measures/NAME.cpp defines NAME_measures(), and all_measures() calls them all.
file(GLOB files CONFIGURE_DEPENDS measures/*.cpp)
list(TRANSFORM files REPLACE ".*/(.*)\\.cpp$" "MEASURE_FILE(\\1)")
list(JOIN files "\n" lines)
file(CONFIGURE OUTPUT measure_files.inc CONTENT "${lines}\n")
set_source_files_properties(measure.cpp PROPERTIES INCLUDE_DIRECTORIES ${CMAKE_CURRENT_BINARY_DIR})
