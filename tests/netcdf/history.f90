! Writes a history file and a restart file, as a model in Fortran does.
program history
  use netcdf
  implicit none
  integer :: file, x, y, letters, t, lon, time, temp, date, record, level, i
  real(8) :: field(6, 4)

  call check(nf90_create("his.nc", nf90_netcdf4, file))
  call check(nf90_def_dim(file, "x", 6, x))
  call check(nf90_def_dim(file, "y", 4, y))
  call check(nf90_def_dim(file, "letters", 10, letters))
  call check(nf90_def_dim(file, "time", nf90_unlimited, t))
  call check(nf90_def_var(file, "lon", nf90_double, [x, y], lon))
  call check(nf90_def_var(file, "time", nf90_double, [t], time))
  call check(nf90_def_var(file, "date", nf90_char, [letters, t], date))
  call check(nf90_def_var(file, "temp", nf90_float, [x, y, t], temp, deflate_level=1))
  call check(nf90_put_att(file, time, "units", "days since 2000-01-01"))
  call check(nf90_put_att(file, temp, "_FillValue", 1e37))
  call check(nf90_put_att(file, nf90_global, "title", "A bay"))
  call check(nf90_enddef(file))
  field = reshape([(i / 7d0, i = 1, 24)], shape(field))
  call check(nf90_put_var(file, lon, field))
  do record = 1, 3
    call check(nf90_put_var(file, time, [real(record, 8)], [record]))
    call check(nf90_put_var(file, date, "2000-01-0" // achar(48 + record), [1, record]))
    do level = 1, 4
      call check(nf90_put_var(file, temp, field(:, level) * record, [1, level, record], [6, 1, 1]))
    end do
    call check(nf90_sync(file))
  end do
  call check(nf90_close(file))

  call check(nf90_create("rst.nc", nf90_clobber, file))
  call check(nf90_put_att(file, nf90_global, "title", "A restart"))
  call check(nf90_close(file))
contains
  subroutine check(status)
    integer, intent(in) :: status
    if (status /= nf90_noerr) error stop nf90_strerror(status)
  end subroutine
end program
