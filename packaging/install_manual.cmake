# Installs the README, the changelog and the content of docs/ into one directory, and adapts their
# links to that layout. A link to another file of the repository becomes text with that file's path.
#
# Runs during the installation, or alone: cmake -D CMAKE_INSTALL_PREFIX=DIRECTORY -P THIS_FILE
cmake_policy(VERSION 3.25)
cmake_path(GET CMAKE_CURRENT_LIST_DIR PARENT_PATH repository_directory)
cmake_path(ABSOLUTE_PATH CMAKE_INSTALL_PREFIX OUTPUT_VARIABLE manual_directory)
cmake_path(APPEND manual_directory share/doc/firn)

# Returns the installed path of `source_path`, or an empty string if it is not part of the manual.
function(get_installed_path source_path output_variable)
  set(${output_variable} "" PARENT_SCOPE)
  if(source_path MATCHES "^(README|CHANGELOG)\\.md$|^docs/")
    string(REGEX REPLACE "^docs/" "" relative_path "${source_path}")
    set(${output_variable} "${manual_directory}/${relative_path}" PARENT_SCOPE)
  endif()
endfunction()

function(rewrite_links page)
  get_installed_path("${page}" installed_page)
  cmake_path(GET page PARENT_PATH source_directory)
  cmake_path(GET installed_page PARENT_PATH installed_directory)
  file(READ "${repository_directory}/${page}" remaining_text)
  set(text "")
  # The groups are the link's text, its relative path and its anchor.
  while(remaining_text MATCHES "\\[([^][]*)\\]\\(([^):# ]+)(#[^)]*)?\\)")
    set(link "${CMAKE_MATCH_0}")
    set(label "${CMAKE_MATCH_1}")
    set(anchor "${CMAKE_MATCH_3}")
    cmake_path(APPEND source_directory "${CMAKE_MATCH_2}" OUTPUT_VARIABLE source_target)
    cmake_path(NORMAL_PATH source_target)
    get_installed_path("${source_target}" target)
    if(target)
      cmake_path(RELATIVE_PATH target BASE_DIRECTORY "${installed_directory}")
      set(replacement "[${label}](${target}${anchor})")
    else()
      set(replacement "${label} (`${source_target}` in the repository)")
    endif()
    string(FIND "${remaining_text}" "${link}" link_offset)
    string(LENGTH "${link}" link_length)
    string(SUBSTRING "${remaining_text}" 0 ${link_offset} preceding_text)
    string(APPEND text "${preceding_text}${replacement}")
    math(EXPR link_end "${link_offset} + ${link_length}")
    string(SUBSTRING "${remaining_text}" ${link_end} -1 remaining_text)
  endwhile()
  file(WRITE "$ENV{DESTDIR}${installed_page}" "${text}${remaining_text}")
endfunction()

file(INSTALL "${repository_directory}/docs/" "${repository_directory}/README.md"
     "${repository_directory}/CHANGELOG.md" DESTINATION "${manual_directory}")
file(GLOB_RECURSE pages RELATIVE "${repository_directory}" "${repository_directory}/docs/*.md")
foreach(page README.md CHANGELOG.md ${pages})
  rewrite_links("${page}")
endforeach()
