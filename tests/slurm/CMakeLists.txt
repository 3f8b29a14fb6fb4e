if(TARGET tidewater_to_files)
  sluice_python_tests(slurm)
endif()
