# Makes every reachable node run shiftkv_program, in the batches that the cluster approves. README.md has examples.
#
# The playbook keeps no state. A node is pending while its process runs another file, so a repeated run continues.
- name: Read the state of the cluster
  hosts: localhost
  gather_facts: false
  vars_files: [defaults.yaml]
  tasks:
    - name: Require the program
      ansible.builtin.assert:
        that: shiftkv_program is defined and shiftkv_program is abs and shiftkv_program is file
        fail_msg: Pass -e shiftkv_program=PATH, with the absolute path of the shiftkv program to install.
        quiet: true

    - name: Request the status and the roster
      ansible.builtin.command: "{{ settings.command }} {{ item }} --json"
      loop: [status, node list]
      register: documents
      changed_when: false

    - name: Keep what the hosts need
      vars:
        status: "{{ documents.results[0].stdout | from_json }}"
        nodes: "{{ (documents.results[1].stdout | from_json).nodes }}"
      ansible.builtin.set_fact:
        cluster:
          id: "{{ status.cluster_id }}"
          active_format: "{{ status.active_format }}"
          newest_format: "{{ nodes | map(attribute='health.program_format', default=0) | max }}"
          unreachable_ids: "{{ nodes | rejectattr('health.is_reachable') | map(attribute='id') | list }}"
          ready_ids: "{{ nodes | selectattr('is_ready') | selectattr('health.is_ready') | map(attribute='id') | list }}"
        public_urls: "{{ nodes | items2dict(key_name='id', value_name='public_url') }}"

- name: Copy the program, and find the pending nodes
  hosts: shiftkv
  gather_facts: false
  vars_files: [defaults.yaml]
  tasks:
    - name: Copy the program beside the installed one
      ansible.builtin.copy:
        src: "{{ shiftkv_program }}"
        dest: "{{ settings.installed_program }}.next"
        mode: "755"
      become: "{{ settings.become }}"
      register: copy
      ignore_unreachable: true

    - name: Leave out an unreachable host
      ansible.builtin.meta: end_host
      when: copy is unreachable

    - name: Inspect the node
      ansible.builtin.shell: |
        set -eu
        next_program={{ (settings.installed_program + '.next') | quote }}
        head --lines=1 {{ settings.data_directory | quote }}/IDENTITY
        "$next_program" version --json
        pid=$({{ settings.pid_command }})
        restart_before=$(date --date {{ shiftkv_restart_before | default('@0') | quote }} +%s)
        if cmp --silent "/proc/$pid/exe" "$next_program" && cmp --silent {{ settings.installed_program | quote }} "$next_program" &&
          [ "$(date --date "$(LC_ALL=C ps -o lstart= -p "$pid")" +%s)" -ge "$restart_before" ]
        then echo current
        else echo pending
        fi
      become: "{{ settings.become }}"
      register: inspection
      changed_when: false
      ignore_unreachable: true

    - name: Leave out a host that has become unreachable
      ansible.builtin.meta: end_host
      when: inspection is unreachable

    - name: Keep the result
      ansible.builtin.set_fact:
        identity: "{{ inspection.stdout_lines[0] | from_json }}"
        program: "{{ inspection.stdout_lines[1] | from_json }}"
        cluster: "{{ hostvars.localhost.cluster }}"

    - name: Require the right cluster, and a program that runs its format
      ansible.builtin.assert:
        that:
          - identity.cluster_id == cluster.id
          - program.oldest_format <= cluster.active_format | int <= program.newest_format
        fail_msg: >-
          The node belongs to cluster {{ identity.cluster_id }}, and the program runs formats {{ program.oldest_format }} to {{ program.newest_format }}.
          The command line has reached cluster {{ cluster.id }}, which needs format {{ cluster.active_format }}.
        quiet: true
      any_errors_fatal: true

    - name: Group the nodes
      ansible.builtin.group_by:
        key: shiftkv_{{ 'current' if inspection.stdout_lines[2] == 'current' else 'pending_running' if identity.node_id in cluster.ready_ids else 'pending_down' }}
      changed_when: false

# These may be what keeps the cluster from sparing others.
- name: Restart the nodes that are down or not ready
  hosts: shiftkv:&shiftkv_pending_down
  gather_facts: false
  any_errors_fatal: true
  vars_files: [defaults.yaml]
  tasks:
    - name: Look for the process
      ansible.builtin.shell: test -e "/proc/$({{ settings.pid_command }})/exe" || echo stopped
      become: "{{ settings.become }}"
      register: process_check
      changed_when: false
      ignore_unreachable: true

    - name: Check the format
      ansible.builtin.import_tasks: tasks/check_format.yaml

    # A start stops nothing, so it needs no approval. The cluster refuses one while a group needs these nodes.
    - name: Start the nodes that have no process
      ansible.builtin.include_tasks: tasks/restart_node.yaml
      vars:
        awaits_readiness: false
      when: process_check.stdout | default('') == 'stopped' and identity.node_id in cluster.unreachable_ids

    - name: Restart the others
      ansible.builtin.include_tasks: tasks/restart_batches.yaml
      vars:
        awaits_readiness: false
      when: restart is not defined

# Ansible spends time on each host that a task skips, so the candidates for a batch are only as many as a batch can have.
- name: Restart the running nodes
  hosts: shiftkv:&shiftkv_pending_running
  serial: "{{ (groups.shiftkv | length / 50) | round(method='ceil') | int }}"
  order: shuffle
  gather_facts: false
  any_errors_fatal: true
  vars_files: [defaults.yaml]
  tasks:
    - name: Restart them
      ansible.builtin.include_tasks: tasks/restart_batches.yaml
      vars:
        awaits_readiness: true

- name: Report the result
  hosts: localhost
  gather_facts: false
  vars_files: [defaults.yaml]
  vars:
    restarted: "{{ groups.shiftkv | map('extract', hostvars) | selectattr('restart', 'defined') | rejectattr('restart', 'unreachable') | list }}"
    ready_ids: "{{ (roster.stdout | default('{}', true) | from_json).nodes | default([]) | selectattr('is_ready') | map(attribute='id') | list }}"
  tasks:
    - name: Wait until the restarted nodes are ready
      ansible.builtin.command: "{{ settings.command }} node list --json"
      register: roster
      until: restarted | map(attribute='identity.node_id') | difference(ready_ids) | length == 0
      retries: "{{ settings.ready_attempts }}"
      delay: 1
      changed_when: false
      ignore_errors: true

    - name: Request the status
      ansible.builtin.command: "{{ settings.command }} upgrade status"
      register: upgrade_status
      changed_when: false

    - name: Show it, with the hosts for which to repeat the playbook
      ansible.builtin.debug:
        msg:
          status: "{{ upgrade_status.stdout_lines }}"
          remaining_hosts: "{{ groups.shiftkv | difference(groups.shiftkv_current | default([]) + ready_hosts) | sort }}"
      vars:
        ready_hosts: "{{ restarted | selectattr('identity.node_id', 'in', ready_ids) | map(attribute='inventory_hostname') | list }}"
